"""Tells whether anything else of the script's has run beside a step, and so may have changed files."""

import os
import resource
import sys
import threading
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any
from weakref import WeakSet

script_pid = 0
"""That of the script's first process."""
servants: WeakSet[Any] = WeakSet()
"""Has the pools' own threads and processes."""
pools: WeakSet[Any] = WeakSet()
futures: WeakSet[Any] = WeakSet()
has_callbacks = False
"""Like an initializer, one may run while its pool has no task."""


def programs_ended() -> int:
    """Grows whenever this process has waited for another."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


def _group() -> set[int]:
    """Has also the programs that others have left running."""
    group, members = os.getpgrp(), set()
    for pid in (int(each) for each in os.listdir("/proc") if each.isdigit()):  # noqa: PTH208
        with suppress(OSError):
            if os.getpgid(pid) == group:
                members.add(pid)
    return members - {1, group, script_pid, os.getppid()}


@lru_cache(1)
def _check_group(_programs_ended: int) -> None:
    """Raises unless it is empty, so that only that is remembered."""
    if _group():
        raise ProcessLookupError


def _has_processes() -> bool:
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


def _descendants(pid: int) -> set[int]:
    """One may have left the group."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    children = {int(each) for task in tasks for each in (task / "children").read_text().split()}
    return children.union(*map(_descendants, children))


def _resting() -> list[Any]:
    """What pools do between two times at which they have no task, they do for whoever ran meanwhile."""
    futures.difference_update([each for each in futures if each.done()])
    results = [each for pool in pools for each in getattr(pool, "_cache", {}).copy().values()]
    is_busy = futures or not all(hasattr(each, "ready") and each.ready() for each in results)
    return [] if is_busy or has_callbacks or any(getattr(each, "_initializer", None) for each in pools) else [*servants]


def _pythons_own() -> set[int | None]:
    tracker = getattr(sys.modules.get("multiprocessing.resource_tracker"), "_resource_tracker", None)
    server = getattr(sys.modules.get("multiprocessing.forkserver"), "_forkserver", None)
    return {getattr(tracker, "_pid", None), getattr(server, "_forkserver_pid", None)}


def progress() -> object:
    """Is equal at two times only if no other thread or process has run between them, but for this one's tasks."""
    # A thread or process may be just beginning or ending.
    with suppress(OSError, TypeError, RuntimeError):
        resting, me = _resting(), threading.current_thread()
        threads = {each for each in threading.enumerate() if type(each).__module__ != "tqdm._monitor"} - {me, *resting}
        has_processes = _has_processes()
        if os.getpid() == script_pid and (sys.platform == "linux" or not (threads or has_processes)):
            pids = _group() | _descendants(script_pid) if has_processes else set()
            pids -= {getattr(getattr(each, "_popen", None), "pid", None) for each in resting} | _pythons_own()
            # These are Linux's clocks of processor time. pthread_getcpuclockid may crash on an ended thread.
            clocks = [~each.native_id << 3 | 6 for each in threads] + [~each << 3 | 2 for each in pids]  # type: ignore[operator]
            return {each: time.clock_gettime_ns(each) for each in clocks}
    return object()
