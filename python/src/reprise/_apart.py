"""Runs a simulator's commands in a process of their own, which can be killed.

A simulator may hold the interpreter's lock for as long as it computes, and may compute for ever. The process is
forked, since a device need not be picklable. A process with threads cannot fork safely, so a keeper is forked once,
before there are any, and it forks each worker.

A worker that computes is told from one that is paused by a signal. Python writes each to a socket without its lock.
"""

import fcntl
import os
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import NoReturn

from ._reseed import reseed_generators
from ._wire import Json
from .errors import RepriseError

Write = Callable[[bytes], None]
Run = Callable[[Json, threading.Event, Write], bytes]
"""Carries out a call until the event is set, writes the lines that come ahead of its last, and returns that."""

# Once its command is abandoned, a worker has this long to say that it has heard, and this much computing.
# One that only waits, as for a job elsewhere to be cancelled, has longer.
_HEARING_S, _COMPUTING_S, _WAITING_S = 0.5, 0.25, 60.0
_POLL_S = 0.05
_PID_BYTES, _PULSE_BYTES = 4, 4096
_controls: list[socket.socket] = []


def _close_controls() -> None:
    """A keeper ends when its socket closes, so no other child, such as a pool's worker, may hold that open."""
    for each in _controls:
        each.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_controls)


class Apart:
    """One device's keeper and worker. Both end when this process does, however that ends."""

    def __init__(self, prepare: Callable[[], None], run: Run) -> None:
        self._control, theirs = socket.socketpair()
        _controls.append(self._control)
        self._pulse, their_pulse = socket.socketpair()
        self._pulse.settimeout(_POLL_S)
        self._keeper = _fork(lambda: _keep(theirs, their_pulse, prepare, run))
        theirs.close()
        their_pulse.close()
        self._busy = False
        self._worker: Connection | None = None
        self._worker_pid = 0

    def close(self) -> None:
        _controls.remove(self._control)
        self._control.close()
        self._pulse.close()
        with suppress(ChildProcessError):
            os.waitpid(self._keeper, 0)

    @property
    def broken(self) -> bool:
        """Says whether the keeper has been killed, so that no command can run any more."""
        if (killed := os.waitpid(self._keeper, os.WNOHANG)[0] != 0) and self._worker_pid:
            _kill(self._worker_pid)
        return killed

    def run(self, call: Json, abandoned: threading.Event, write: Write) -> bytes:
        """Is a :data:`Run`, for one call at a time."""
        try:
            worker, self._busy = self._idle_worker(), True
            return self._relay(worker, call, abandoned, write)
        except (EOFError, OSError) as error:
            self._replace_worker()
            raise RepriseError("the simulator's process ended during the command; it may lack memory") from error
        finally:
            self._busy = False

    def ping(self) -> None:
        """Returns once the worker has shown that it is not paused, or has no command."""
        with suppress(OSError):  # It has ended.
            while self._busy:
                os.kill(self._worker_pid, signal.SIGURG)
                with suppress(TimeoutError):
                    self._pulse.recv(_PULSE_BYTES)
                    return

    def _idle_worker(self) -> Connection:
        with suppress(EOFError, OSError):
            while self._worker and self._worker.poll():
                self._worker.recv()  # It heard too late that its last command was abandoned.
            if self._worker:
                return self._worker
        return self._replace_worker()

    def _replace_worker(self) -> Connection:
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(self._control, [b"."], [theirs.fileno()])
        self._worker_pid = int.from_bytes(self._control.recv(_PID_BYTES, socket.MSG_WAITALL))  # The last one is gone.
        self._worker = Connection(ours.detach())
        return self._worker

    def _relay(self, worker: Connection, call: Json, abandoned: threading.Event, write: Write) -> bytes:
        worker.send(call)
        kill_at = None
        while kill_at is None or time.monotonic() < kill_at:
            if kill_at is None and abandoned.is_set():
                worker.send(None)
                kill_at = time.monotonic() + _HEARING_S
            if worker.poll(_POLL_S):
                match worker.recv():
                    case "last", bytes(line):
                        return line
                    case "ahead", bytes(lines):
                        write(lines)
                    case "heard", heard_for if heard_for == call["id"]:
                        kill_at = time.monotonic() + _WAITING_S
        raise EOFError("it did not stop")


def _kill(worker: int) -> None:
    """Ends a worker, and the programs that it has started."""
    with suppress(OSError):  # They have all ended.
        os.killpg(worker, signal.SIGKILL)


def _fork(work: Callable[[], None]) -> int:
    _flush()
    return os.fork() or _exit_after(work)


def _exit_after(work: Callable[[], None]) -> NoReturn:
    try:
        work()
    except (EOFError, ConnectionError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _flush() -> None:
    for stream in sys.stdout, sys.stderr:
        with suppress(AttributeError, OSError, ValueError):
            stream.flush()


def _keep(control: socket.socket, pulse: socket.socket, prepare: Callable[[], None], run: Run) -> None:
    """Replaces the worker whenever it is sent a socket for one."""
    os.setpgid(0, 0)  # It has to outlive the server, even if that one's whole group is killed.
    # A service manager may send these to every process, and the server has commands to abandon first.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    prepare()
    lifeline, held = os.pipe()
    while sockets := socket.recv_fds(control, 1, 1)[1]:

        def work(line: int = sockets[0]) -> None:
            control.close()
            os.close(held)
            _end_with(lifeline)
            _work(Connection(line), pulse, run)

        worker = _fork(work)
        with suppress(ProcessLookupError):
            os.setpgid(worker, worker)
        os.close(sockets[0])
        try:
            control.sendall(worker.to_bytes(_PID_BYTES))
            control.recv(1, socket.MSG_PEEK)
        finally:
            _kill(worker)
            os.waitpid(worker, 0)


def _end_with(lifeline: int) -> None:
    """Has Linux end this process's group, however busy, when the pipe's other end closes. No killer may be left."""
    signal.signal(signal.SIGIO, signal.SIG_DFL)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


def _work(server: Connection, pulse: socket.socket, run: Run) -> None:
    pulse.setblocking(False)
    signal.set_wakeup_fd(pulse.fileno(), warn_on_full_buffer=False)
    signal.signal(signal.SIGURG, lambda *_: None)
    signal.siginterrupt(signal.SIGURG, False)
    reseed_generators()
    writing = threading.Lock()

    def tell(kind: str, content: object) -> None:
        with writing, suppress(OSError):
            server.send((kind, content))

    def answer(call: Json, abandoned: threading.Event) -> None:
        last = run(call, abandoned, lambda lines: tell("ahead", lines))
        _flush()
        tell("last", last)

    latest, abandoned = None, threading.Event()
    while True:
        if call := server.recv():
            signal.setitimer(signal.ITIMER_PROF, 0)
            latest, abandoned = call["id"], threading.Event()
            threading.Thread(target=answer, args=(call, abandoned), daemon=True).start()
        else:
            # The kernel ends this process, whoever holds the interpreter's lock by then.
            signal.setitimer(signal.ITIMER_PROF, _COMPUTING_S)
            abandoned.set()
            tell("heard", latest)
