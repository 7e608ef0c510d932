"""Programs that several tests use."""

BELL = "OPENQASM 3.0; qubit[2] q; bit[2] c; h q[0]; cx q[0], q[1]; c = measure q;"
DICE = "OPENQASM 3.0; qubit[8] q; bit[8] c; h q; c = measure q;"

ECHO = """
def main(args):
    taken = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return taken
        taken += 1
        reply(m.origin, m.value, tag = m.tag)
"""

# Books once, and keeps the window until it is told to finish.
HOLDER = """
def hold(args):
    window = book(args["device"], args["seconds"])
    emit("booked", window.ok)
    recv(kind = "finish")
    return window.error

def main(args):
    spawn(hold, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""

# Its one outcome is n, in binary.
SPELL = """
input uint[10] n; qubit[10] q; bit[10] c;
for int i in [0:9] { if (((n >> i) & 1) == 1) x q[i]; }
c = measure q;
"""
