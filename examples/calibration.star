# A shared service. It measures a readout error once, and tells every job that asks.
#
#   reprise submit examples/calibration.star --serves calibration --allow '*'
#   reprise submit examples/calibrated.star --link calibration --wait

ZERO = "OPENQASM 3.0; qubit q; bit c; c = measure q;"
SHOTS = 100000

def measure(device):
    window = book(device, 2.0)
    outcome = run(window, ZERO, shots = SHOTS)
    release(window)
    if not outcome.ok:
        return {"error": outcome.error}
    return {"readout_error": outcome.value["counts"].get("1", 0) / SHOTS}

def serve():
    known = {}
    while True:
        m = recv()
        if m.kind == "finish":
            return known
        if m.kind in ("call", "client"):
            answer = known.get(m.value) or measure(m.value)
            if "error" not in answer:
                known[m.value] = answer
            reply(m.origin, answer)

def main(args):
    # A bad request fails the server, which answers it with an error and starts afresh.
    listen([spawn(serve, domain = "quantum", supervisor = supervisor(restarts = 100, within = 1.0), watch = True)])
    return recv(kind = "exit").value
