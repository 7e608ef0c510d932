# A variational loop: a compute process turns an angle towards the least energy, and a
# quantum process measures. Each result decides the next command. An empty one ends the job.

ANSATZ = """
OPENQASM 3.0;
include "stdgates.inc";
input float[64] theta;
bit[2] c;
qubit[2] q;
x q[0];
ry(theta) q[1];
cx q[1], q[0];
c = measure q;
"""

TERMS = {"IZ": 0.4, "ZI": -0.4, "ZZ": -0.01}
LEARNING_RATE = 0.5

def sampler(device, seconds, shots):
    window = book(device, seconds)
    if not window.ok:
        fail("no window:", window.error)
    while True:
        request = recv(kind = "message")
        outcome = run(window, ANSATZ, shots = shots, inputs = request.value)
        if not outcome.ok:
            fail("no result:", outcome.error)
        send(request.sender, outcome.value["counts"])

def expectation(term, counts):
    total, shots = 0, 0
    for bits, count in counts.items():
        ones = len([i for i in range(len(term)) if term[i] != "I" and bits[i] == "1"])
        total += -count if ones % 2 else count
        shots += count
    return total / shots

def main(args):
    device = spawn(sampler, args["device"], args["seconds"], args["shots"], domain = "quantum", name = "sampler")
    theta, iterations = args["theta"], 0
    while True:
        send(device, {"theta": theta})
        counts = recv(kind = "message").value
        if not counts:
            return {"theta": theta, "iterations": iterations}
        energy = 0.0
        for term, weight in TERMS.items():
            energy += weight * expectation(term, counts)
        emit("energy", energy)
        theta -= LEARNING_RATE * energy
        iterations += 1
