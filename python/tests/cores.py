"""Deals the machine's cores among tests that run side by side."""

import os


def keep_to_cores(share: int, cores: int) -> None:
    """Keeps this thread, and the processes that it starts, to the share with that number.

    Go, Qiskit and BLAS each start a thread or a process for every core that they see. On 32 cores, a script
    takes five times the processor time that it does on two.
    """
    if hasattr(os, "sched_setaffinity"):
        allowed = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, {allowed[(share * cores + i) % len(allowed)] for i in range(cores)})
