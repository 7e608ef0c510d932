# Finds a maximum cut of a graph on an analog device. Each vertex is a phase
# oscillator. Edges push their ends apart, while a rising field pins every phase
# to 0 or pi: the two sides of the cut.
#
#   reprise submit examples/maxcut.star --wait
#
# The default is the Petersen graph, whose maximum cut is 12. For another, pass
# the argument "edges": a list of [i, j], with vertices counted from 0.

PETERSEN = [
    edge
    for i in range(5)
    for edge in [[i, (i + 1) % 5], [i, i + 5], [i + 5, (i + 2) % 5 + 5]]
]

QUARTER_TURN = 1.5707963267948966
WINDOW_SECONDS = 2.0
ATTEMPTS = 10
SHOTS = 16

def anneal(problem):
    """Takes one batch of shots in a window of its own, booking again after a failure."""
    error = None
    for _ in range(ATTEMPTS):
        window = book("analog", WINDOW_SECONDS)
        error = window.error
        if window.ok:
            outcome = run(window, problem, shots = SHOTS)
            release(window)
            if outcome.ok:
                return outcome.value["samples"]
            error = outcome.error
        emit("retry", error)
    fail("no result in %d attempts: %s" % (ATTEMPTS, error))

def annealer(parent, problem, rounds):
    for _ in range(rounds):
        send(parent, anneal(problem))

def main(args):
    edges = args.get("edges", PETERSEN)
    rounds = args.get("rounds", 8)
    vertices = 1 + max([max(edge) for edge in edges])
    problem = {
        "omega": [0.0] * vertices,
        "couplings": [[i, j, -1.0] for i, j in edges],
        "k": 1.0,
        "ks": [[0.0, 0.0], [20.0, 1.5]],
        "sigma": 0.3,
        "duration": 20.0,
    }
    spawn(annealer, me(), problem, rounds, domain = "analog", name = "annealer")

    best = {"cut": 0, "sides": [0] * vertices}
    for _ in range(rounds):
        for phases in recv(kind = "message").value:
            sides = [0 if abs(phase) < QUARTER_TURN else 1 for phase in phases]
            cut = len([i for i, j in edges if sides[i] != sides[j]])
            emit("cut", cut)
            if cut > best["cut"]:
                best = {"cut": cut, "sides": sides}
    return best
