"""Which process a continuation lends an outcome to."""

import time

# A rerun has the recorded clock, and a continuation the live one. So there the task falls to the other process.
HANDOVER = """
def measure(has_task):
    if has_task:
        run(book("alpha/q0", 5.0), "OPENQASM 3; qubit q; bit b; b = measure q;")

def main(args):
    for has_task in (now() < args["swap_at"], now() >= args["swap_at"]):
        spawn(measure, has_task, domain = "quantum", watch = True)
        recv(kind = "exit")
"""


def test_an_outcome_never_changes_hands(client):
    same = {"swap_at": time.time() + 3600}
    job = client.submit(source=HANDOVER, args=same)
    swapped = {"swap_at": job.wait(60).ended_at.timestamp()}
    for args, unused in (swapped, 1), (same, 0):
        continuation = job.continue_with(source=HANDOVER, args=args)
        assert continuation.wait(60).unused_outcomes == unused
        assert [bool(command.borrowed_job) for command in continuation.commands()] == [not unused]
