"""Gives a strand to each thread and process, and to each task of a pool, whichever worker takes it."""

import functools
import os
import signal
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from multiprocessing.process import BaseProcess
from typing import Any

from . import chance, finishing, host, output, transpiling
from .hooks import when_imported, wrap
from .strands import Strand, entered, here

_Call = Callable[..., Any]


@dataclass
class _Task:
    strand: str
    call: _Call
    line: str
    pid: int = field(default_factory=os.getpid)

    def __call__(self, /, *args: Any, **keywords: Any) -> Any:
        install()
        with entered(self.strand, self.line):
            if os.getpid() != self.pid:
                chance.seed_globals(self.strand)
            return self.call(*args, **keywords)


def _task(call: _Call, named_after: object) -> _Call:
    return _Task(here.strand.child(_name(named_after)), call, host.line()) if here.strand else call


def _name(call: object) -> str:
    return str(getattr(call, "__name__", type(call).__name__))


def _start(start: _Call, worker: Any) -> None:
    worker.run = _task(worker.run, getattr(worker, "_target", None) or worker)
    start(worker)


def _submit(submit: _Call, pool: object, call: _Call, /, *args: Any, **keywords: Any) -> Any:
    future = submit(pool, task := _task(call, call), *args, **keywords)
    if isinstance(task, _Task):
        future._strand = task.strand
    return future


def _apply(apply: _Call, pool: object, func: _Call, *args: Any, **keywords: Any) -> Any:
    return apply(pool, _task(func, func), *args, **keywords)


def _map(generate: _Call, pool: object, job: int, call: _Call, items: object) -> Iterator[tuple[Any, ...]]:
    """The pool's own thread draws the tasks, so the caller's strand is read before that."""
    name, line = here.strand and here.strand.child("map"), host.line()
    tasks = generate(pool, job, call, items)
    return ((job, n, _Task(f"{name}/{n}", each, line) if name else each, *rest) for _, n, each, *rest in tasks)


def _change_pool(module: Any) -> None:
    module.Pool.imap_unordered = module.Pool.imap  # Any order is a right one, and this one repeats.
    wrap(module.Pool, "apply_async", _apply)
    wrap(module.Pool, "_guarded_task_generation", _map)


def _fork(fork: Callable[[], int]) -> int:
    name = here.strand and here.strand.child("fork")
    if not (pid := fork()) and name:
        here.strand = Strand(name)
        chance.seed_random(name)  # Python has just seeded it by chance.
    return pid


@functools.cache
def install() -> None:
    """Prepares a process of a script."""
    # Ctrl-C is a crash. As an exception, it would make the script ask for things that its resume does not.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    output.install()
    chance.install()
    finishing.install()
    transpiling.install()
    wrap(threading.Thread, "start", _start)
    wrap(BaseProcess, "start", _start)
    wrap(os, "fork", _fork)
    when_imported("concurrent.futures.thread", lambda module: wrap(module.ThreadPoolExecutor, "submit", _submit))
    when_imported("concurrent.futures.process", lambda module: wrap(module.ProcessPoolExecutor, "submit", _submit))
    when_imported("multiprocessing.pool", _change_pool)
