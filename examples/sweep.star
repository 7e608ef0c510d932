# Sweeps the angle of a rotation, with the points shared among several devices.
#
#   reprise submit examples/sweep.star --wait
#
# The chance of reading 1 is sin²(theta / 2).

RABI = """
OPENQASM 3.0;
input float[64] theta;
qubit q;
bit c;
rx(theta) q;
c = measure q;
"""

SHOTS = 2000

def scan(angles):
    window = book("quantum", 2.0)
    if not window.ok:
        fail("no window:", window.error)
    outcome = run(window, RABI, shots = SHOTS, inputs = {"theta": angles})
    if not outcome.ok:
        fail("no result:", outcome.error)
    release(window)
    return [[theta, row["counts"].get("1", 0) / SHOTS] for theta, row in zip(angles, outcome.value["rows"])]

def main(args):
    count = args.get("points", 16)
    devices = min(args.get("devices", 2), count)
    angles = [math.tau * i / count for i in range(count)]
    for i in range(devices):
        spawn(scan, angles[i::devices], domain = "quantum", watch = True)
    points = sorted([point for _ in range(devices) for point in recv(kind = "exit").value])
    emit_each("theta", [theta for theta, _ in points])
    emit_each("excited", [share for _, share in points])
    return {"points": points}
