"""Waits that time out, or that Ctrl-C interrupts."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from queue import SimpleQueue

import numpy
import pytest
from cluster import nothing_verified
from programs import DICE, ECHO

import reprise
from reprise._listener import Listener

# Answers a question only when the next has come, and never one that is negative.
LATE = """
def main(args):
    held = recv()
    while True:
        m = recv()
        if held and held.value > 0:
            reply(held.origin, 2 * held.value)
        held = None
        reply(m.origin, 2 * m.value)
"""


def takes_in_replies(code):
    names = {"_accept", "_read_log", "_take", "_file", "add", "_whole", "decode_payload"}
    return code.co_name in names and Path(code.co_filename).parent == Path(reprise.__file__).parent


def interrupted_at(line, call, within=takes_in_replies):
    """Raises KeyboardInterrupt at the nth line of such code, and says whether the call came that far."""
    lines = count(1)

    def trace(frame, event, _):
        if not within(frame.f_code):
            return None
        if event == "line" and next(lines) == line:
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
    return False


@pytest.mark.parametrize("stream", [False, True])
def test_a_result_is_whole_wherever_its_first_wait_was_interrupted(client, admin, stream):
    admin.tune("beta/q0", shot_s=0.02)
    try:
        with client.session("beta/q0", 0.3) as session:  # Unless streamed, it runs in pieces.
            batch = session.submit([DICE], shots=16, stream=stream)
            whole = batch.result(60)
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    for line in count(1):
        again = client.batch(batch.id)
        if not interrupted_at(line, again.result):
            break
        assert again.result(60) == whole, line
    assert line > 20


def test_an_interrupt_leaves_no_lock_of_the_connections_held(cluster):
    def carries_requests(code):
        files = "httpcore/_synchronization.py", "httpcore/_sync/*.py", "http/cookiejar.py", "reprise/_http.py"
        return any(map(Path(code.co_filename).match, files)) and code.co_name != "__init__"

    def interrupt_everywhere():
        with ThreadPoolExecutor(1) as other_thread:
            for line in count(1):
                with reprise.connect(cluster.config) as client:
                    if not interrupted_at(line, client.devices, carries_requests):
                        break
                    assert other_thread.submit(client.devices).result(60) and client.devices()
                survived.put(True)
        survived.put(False)

    # A held lock stops one line for good. How many lines there are depends on the libraries, so each has its own limit.
    survived = SimpleQueue()
    threading.Thread(target=interrupt_everywhere, daemon=True).start()
    assert sum(iter(lambda: survived.get(timeout=20), False)) >= 100


@pytest.mark.parametrize("first", [1, -1], ids=["answered late", "never answered"])
def test_a_question_that_timed_out_does_not_answer_the_next(client, first):
    with client.submit(source=LATE).connect() as connection:
        with pytest.raises(TimeoutError):
            connection.ask(first, timeout=0.05)
        assert [connection.ask(n, timeout=60) for n in (10, 100)] == [20, 200]
        if first > 0:
            assert connection.receive(60).value == 2


def test_threads_get_the_answers_to_their_own_questions(client):
    with client.submit(source=ECHO).connect() as connection, ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lambda n: connection.ask(n, timeout=60), range(200))) == list(range(200))


def test_a_timeout_holds_while_a_reply_is_held_up_and_the_reply_is_kept(client, monkeypatch):
    take, released = Listener._take, threading.Event()
    monkeypatch.setattr(Listener, "_take", lambda self, m: ("replies" in m and released.wait(), take(self, m)))
    with client.submit(source=ECHO).connect() as connection:
        with nothing_verified(client):
            with pytest.raises(TimeoutError):
                connection.receive(0)
            connection.send("mine")
            began = time.monotonic()
            with pytest.raises(TimeoutError):
                connection.receive(1)
            assert time.monotonic() - began < 15
        released.set()
        assert connection.receive(60).value == "mine"


def test_a_timeout_holds_while_the_cluster_itself_verifies_nothing(cluster, client):
    with client.submit(source=ECHO).connect() as connection:
        connection.ask("first", timeout=60)
        with cluster.paused("worker-1", "worker-2"):
            connection.send("mine")
            began = time.monotonic()
            with pytest.raises(TimeoutError):
                connection.receive(1)
            assert time.monotonic() - began < 15
        assert connection.receive(60).value == "mine"


def test_a_reply_that_follows_anothers_comes_while_nothing_is_verified(client):
    job = client.submit(source=ECHO)
    with nothing_verified(client), job.connect() as first, job.connect() as second:
        first.ask("number 1", timeout=60)
        assert second.ask("number 2", timeout=1) == "number 2"


def test_a_question_that_follows_a_timeout_is_answered_while_nothing_is_verified(client):
    with client.submit(source=LATE).connect() as connection:
        with nothing_verified(client):
            with pytest.raises(TimeoutError):
                connection.ask(1, timeout=0.05)
            assert [connection.ask(n, timeout=30) for n in (10, 100)] == [20, 200]
        connection.send(1000)
        assert [connection.receive(60).value for _ in range(2)] == [2, 2000]


def test_a_send_that_cannot_be_encoded_spoils_no_other(client):
    job = client.submit(source=ECHO)
    job.send(1, key=numpy.int64(0), tag=numpy.int32(3))
    with pytest.raises(TypeError):
        job.send(1, key=object())
    job.send(1)
    job.finish()
    assert job.result(60) == 2


def test_a_question_that_the_job_rejects_is_an_error(client):
    deep = 0
    for _ in range(300):
        deep = [deep]
    with client.submit(source=ECHO).connect() as connection:
        with pytest.raises(reprise.ApiError, match="malformed"):
            connection.ask(deep, timeout=30)
        assert connection.ask(1, timeout=60) == 1


def test_the_locks_of_a_module_that_wraps_httpcore_are_left_alone():
    script = """
import functools, httpcore
from asyncio import Lock
plain = httpcore.ConnectionPool.__init__
httpcore.ConnectionPool.__init__ = functools.wraps(plain)(lambda *args, **kwargs: plain(*args, **kwargs))
import reprise
print(Lock.__name__, Lock.__module__)
"""
    printed = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert printed.split() == ["Lock", "asyncio.locks"], printed
