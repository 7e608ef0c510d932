# Finds the ground-state energy of the hydrogen molecule with a variational
# loop: a compute process optimises, and a quantum process measures.
#
#   reprise submit examples/vqe_h2.star --wait
#
# The exact answer is -1.85728 hartree (0.735 angstrom, STO-3G, without the
# repulsion of the nuclei). Device noise adds about 0.004.

ANSATZ = """
OPENQASM 3.0;
include "stdgates.inc";
input float[64] basis;
input float[64] theta;
bit[2] c;
qubit[2] q;
x q[0];
ry(theta) q[1];
cx q[1], q[0];
ry(-basis) q[0];
ry(-basis) q[1];
c = measure q;
"""

QUARTER_TURN = 1.5707963267948966

# The Hamiltonian, with its terms grouped by the basis that measures them.
# Qubit 0 is the rightmost letter, as it is the rightmost bit of an outcome.
CONSTANT = -1.052373245773
TERMS_BY_BASIS = [
    (0.0, {"IZ": 0.397937424843, "ZI": -0.397937424843, "ZZ": -0.011280104256}),
    (QUARTER_TURN, {"XX": 0.180931199784}),
]

WINDOW_SECONDS = 5.0
ATTEMPTS = 10
LEARNING_RATE = 0.5
GRADIENT_SHOTS = 8192
FINAL_SHOTS = 200000

def measure(window, shots, inputs):
    """Returns counts, and the window to use next. Books again if this one is lost."""
    error = None
    for _ in range(ATTEMPTS):
        if window == None:
            window = book("quantum", WINDOW_SECONDS)
        error = window.error
        if window.ok:
            outcome = run(window, ANSATZ, shots = shots, inputs = inputs)
            if outcome.ok:
                return outcome.value["counts"], window
            error = outcome.error
            release(window)
        emit("retry", error)
        window = None
    fail("no result in %d attempts: %s" % (ATTEMPTS, error))

def sampler():
    """Runs the ansatz on request. The job's end releases its window."""
    window = None
    while True:
        request = recv(kind = "message")
        counts, window = measure(window, request.value["shots"], request.value["inputs"])
        send(request.sender, counts)

def expectation(term, counts):
    """The mean of a Pauli term, from counts taken in its basis."""
    total, shots = 0, 0
    for bits, count in counts.items():
        ones = len([i for i in range(len(term)) if term[i] != "I" and bits[i] == "1"])
        total += -count if ones % 2 else count
        shots += count
    return total / shots

def energy(device, theta, shots):
    total = CONSTANT
    for basis, terms in TERMS_BY_BASIS:
        send(device, {"shots": shots, "inputs": {"theta": theta, "basis": basis}})
        counts = recv(kind = "message").value
        for term, weight in terms.items():
            total += weight * expectation(term, counts)
    return total

def main(args):
    device = spawn(sampler, domain = "quantum", name = "sampler")
    theta = args.get("theta", 1.0)
    iterations = args.get("iterations", 20)
    for _ in range(iterations):
        # The parameter-shift rule gives the exact gradient from two energies.
        above = energy(device, theta + QUARTER_TURN, GRADIENT_SHOTS)
        below = energy(device, theta - QUARTER_TURN, GRADIENT_SHOTS)
        gradient = (above - below) / 2
        emit("energy", energy(device, theta, GRADIENT_SHOTS))
        theta -= LEARNING_RATE * gradient
        emit("gradient", gradient)
        emit("theta", theta)
    result = energy(device, theta, FINAL_SHOTS)
    emit("energy", result)
    return {"energy": result, "theta": theta, "iterations": iterations}
