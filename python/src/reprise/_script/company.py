"""Tells whether anything else of the script's has run beside a step, and so may have changed files."""

import os
import resource
import sys
import threading
import time
from contextlib import suppress
from functools import lru_cache

script_pid = 0
"""That of the script's first process."""


def programs_ended() -> int:
    """Grows whenever this process has waited for another."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


@lru_cache(1)
def _check_group(_programs_ended: int) -> None:
    """Raises ProcessLookupError for a program that another has left running. Only its absence is remembered."""
    group = os.getpgrp()
    for pid in (int(each) for each in os.listdir("/proc") if each.isdigit()):  # noqa: PTH208
        try:
            is_member = os.getpgid(pid) == group
        except OSError:
            continue
        if is_member and pid not in (1, group, script_pid, os.getppid()):
            raise ProcessLookupError


def _has_processes() -> bool:
    if os.getpid() != script_pid:
        return True
    with suppress(ChildProcessError):
        if hasattr(os, "waitid"):
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return True
        return bool((processes := sys.modules.get("multiprocessing")) and processes.active_children())
    try:
        if (ended := programs_ended()) and sys.platform == "linux":
            _check_group(ended)
    except OSError:
        return True
    return False


def progress() -> object:
    """Is equal at two times only if no other thread or process has run between them."""
    me = threading.current_thread()
    others = [each for each in threading.enumerate() if each is not me and type(each).__module__ != "tqdm._monitor"]
    if not _has_processes() and (not others or sys.platform == "linux"):
        with suppress(OSError, TypeError):  # A thread is just beginning or ending.
            # This is Linux's clock of a thread's processor time. pthread_getcpuclockid may crash on an ended one.
            return {each: time.clock_gettime_ns(~each.native_id << 3 | 6) for each in others}  # type: ignore[operator]
    return object()
