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


def test_an_outcome_changes_hands_only_if_that_is_asked_for(client):
    job = client.submit(source=HANDOVER, args={"swap_at": time.time() + 3600})
    swapped = {"swap_at": job.wait(60).ended_at.timestamp()}
    for borrow_any, unused in (False, 1), (True, 0):
        continuation = job.continue_with(source=HANDOVER, args=swapped, borrow_any=borrow_any)
        assert continuation.wait(60).unused_outcomes == unused
        assert [bool(command.borrowed_job) for command in continuation.commands()] == [borrow_any]
