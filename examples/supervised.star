# Uses all three domains. A quantum device draws random starting phases, an analog
# device relaxes them, and a compute process keeps the best cut of a ring.
#
#   reprise submit examples/supervised.star --wait
#
# The device processes simply fail when anything goes wrong. Their supervisor
# restarts them, and main asks again.

SIZE = 6
RING = [[i, (i + 1) % SIZE] for i in range(SIZE)]
DICE = "OPENQASM 3.0; qubit[6] q; bit[6] c; h q; c = measure q;"

def value_of(window, program):
    outcome = run(window, program, shots = 1)
    if not outcome.ok:
        fail(window.device, outcome.error)
    return outcome.value

def draw(relaxer):
    window = book("quantum", 10.0)
    while True:
        recv(kind = "message")
        bits = value_of(window, DICE)["counts"].keys()[0]
        send(relaxer, [0.1 * i + 3.0 * int(bits[i]) for i in range(SIZE)])

def relax(parent):
    window = book("analog", 10.0)
    while True:
        m = recv(kind = "message")
        problem = {
            "omega": [0.0] * SIZE,
            "couplings": [[i, j, -1.0] for i, j in RING],
            "initial": m.value,
            "sigma": 0.1,
            "duration": 20.0,
        }
        send(parent, value_of(window, problem)["phases"])

def main(args):
    devices = supervisor(restarts = 5, within = 60.0)
    relaxer = spawn(relax, me(), domain = "analog", supervisor = devices, name = "relax")
    drawer = spawn(draw, relaxer, domain = "quantum", supervisor = devices, name = "draw")
    done, best = 0, 0
    while done < args.get("rounds", 10):
        send(drawer, None)
        m = recv(kind = "message", timeout = 1.0)
        if m:
            cut = len([i for i, j in RING if math.cos(m.value[i] - m.value[j]) < 0])
            emit("cut", cut)
            done, best = done + 1, max(best, cut)
    return {"cut": best, "rounds": done}
