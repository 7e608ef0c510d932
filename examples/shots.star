# Looks at each shot as it arrives, and stops as soon as the estimate is good enough.
#
#   reprise submit examples/shots.star --wait
#
# The coin comes up 1 a quarter of the time.

COIN = "OPENQASM 3.0; qubit q; bit c; ry(pi / 3) q; c = measure q;"
MOST_SHOTS = 100000
FEWEST_SHOTS = 100

def estimate(precision):
    window = book("quantum", 5.0)
    run(window, COIN, shots = MOST_SHOTS, stream = True, wait = False)
    shots, ones = 0, 0
    while True:
        m = recv()
        if m.kind not in ("result", "timeout"):
            continue
        if m.last:
            fail("the shots ended early:", m.error)
        shots += 1
        ones += int(m.value["bits"])
        share = ones / shots
        emit("share", share)
        if shots >= FEWEST_SHOTS and math.sqrt(share * (1 - share) / shots) < precision:
            release(window)
            return {"share": share, "shots": shots}

def main(args):
    spawn(estimate, args.get("precision", 0.01), domain = "quantum", watch = True)
    return recv(kind = "exit").value
