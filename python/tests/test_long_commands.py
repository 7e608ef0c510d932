"""Commands that are longer than a window, and results that are larger than a message."""

import time
from collections import Counter
from datetime import UTC, datetime, timedelta

import pytest
from cluster import events, granted
from programs import BELL

import reprise


def coins(bits, random=40):
    return f"qubit q; bit[{bits}] c; for int i in [0:{random - 1}] {{ h q; c[i] = measure q; }}"


@pytest.fixture
def slow(admin):
    admin.tune("beta/q0", shot_s=0.001)
    yield "beta/q0"
    admin.tune("beta/q0", shot_s=0.000002)


def test_a_command_longer_than_its_booking_is_refused_and_spends_nothing(client, slow):
    with client.book(slow, 30) as booking:
        with pytest.raises(reprise.DeviceError, match=r"needs 100 s, and its window is 30 s long; shots that fit"):
            booking.run(BELL, shots=100_000, timeout=20)
        assert booking.run(BELL, shots=10, timeout=20).ok
    assert (len(granted(booking.job)), events(booking.job, "retry")) == (1, [])


def test_a_command_longer_than_the_rest_of_its_booking_spends_nothing(client, slow):
    with client.book(slow, 40) as booking:
        booking.submit([reprise.Command(BELL, shots=500), reprise.Command(BELL, shots=39_800)])
        booking.run(BELL, shots=10, timeout=90)
    assert finished(booking) == [500, 10]


def finished(session):
    return [command.request["shots"] for command in session.job.commands() if not command.error]


def test_a_booking_refuses_only_the_command_that_is_longer_than_its_rest(client, slow):
    with client.book(slow, 30) as booking:
        booking.run(BELL, shots=3100, timeout=90)
        long, short = booking.submit([reprise.Command(BELL, shots=n) for n in (29_000, 10)]).result(90)
    assert long.error.startswith("device_error: the command needs 29 s") and "shots that fit" in long.error
    assert short.ok
    assert finished(booking) == [3100, 10]


def test_a_stall_does_not_let_the_rest_of_a_booking_end_later(cluster, client, slow):
    with client.book(slow, 20) as booking:
        batch = booking.submit([reprise.Command(BELL, shots=n) for n in (2100, 19_000, 10)])
        # The stall covers the first command's end, and is too short for the agent to miss its news.
        time.sleep(1.8)
        with cluster.paused("worker-1", "worker-2", "worker-3"):
            time.sleep(0.8)
        first, long, short = batch.result(90)
    assert first.ok and short.ok and "shots that fit" in long.error
    whole, *_, rest = granted(booking.job)
    assert rest["end"] <= whole["end"]


def test_maintenance_does_not_let_the_rest_of_a_booking_end_later(client, admin, slow):
    with client.book(slow, 30) as booking:
        window = booking.hold(60)
        booking.run(BELL, shots=3100, timeout=90)
        name = admin.add_maintenance(slow, window.start, datetime.now(UTC) + timedelta(seconds=2))
        try:
            long, short = booking.submit([reprise.Command(BELL, shots=n) for n in (29_000, 10)]).result(90)
        finally:
            admin.remove_maintenance(slow, name)
        assert short.ok and "shots that fit" in long.error
        assert booking.hold(60).end <= window.end


def test_no_command_of_a_session_overtakes_one_that_waits_for_the_next_window(client, slow):
    shots = [1000, 3500, 10]
    with client.session(slow, 4) as session:
        session.submit([reprise.Command(BELL, shots=n) for n in shots]).result(90)
    assert [n for n in finished(session) if n in shots] == shots


LATE = """
def work(args):
    window = book(args["device"], 60.0)
    sleep(window.start + 6.5 - now())
    for shots in (59000, 10):
        run(window, args["program"], shots = shots, wait = False)
    outcomes = [recv(), recv(), run(window, args["program"], shots = 10)]
    release(window)
    outcomes.append(run(book(args["device"], 60.0), args["program"], shots = 10))
    return [[o.error, o.value == None] for o in outcomes]

def main(args):
    spawn(work, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""


def test_a_program_hears_at_once_that_its_command_would_meet_the_windows_end(client, slow):
    job = client.submit(source=LATE, args={"program": BELL, "device": slow})
    assert job.result(50) == [["window_ended", True]] * 3 + [[None, False]]
    cause = next(job.commands()).error
    assert cause.startswith("window_ended: the command needs 59 s, and its window has ")
    assert job.replay().identical


QUEUE = """
def work(args):
    window = book(args["device"], args["seconds"])
    sent = [run(window, args["program"], shots = shots, wait = False) for shots in (1000, 3500, 10)]
    return [recv().error for _ in sent]

def main(args):
    spawn(work, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""


def test_a_continuation_runs_the_commands_for_which_a_window_ended_early(client, slow):
    args = {"program": BELL, "device": slow, "seconds": 4.0}
    job = client.submit(source=QUEUE, args=args)
    assert job.result(60) == [None, "window_ended", "window_ended"]
    assert job.continue_with(source=QUEUE, args=args | {"seconds": 60.0}).result(60) == [None] * 3


@pytest.mark.parametrize("stream", [False, True])
def test_a_session_splits_a_command_over_its_windows(client, slow, stream):
    with client.session(slow, 1) as session:
        outcome = session.run(BELL, shots=2000, stream=stream, timeout=60)
    assert sum(outcome.counts.values()) == 2000
    assert Counter(outcome.shots) == (outcome.counts if stream else {})
    assert len(granted(session.job)) >= 3


COUNT = """
def work(args):
    run(book("alpha/q0", 60.0), args["program"], shots = 100000, stream = args["stream"], wait = False)
    streamed = 0
    while True:
        m = recv()
        if m.last:
            return [streamed, m.error or sum(m.value["counts"].values())]
        streamed += 1

def main(args):
    spawn(work, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""


@pytest.mark.parametrize("stream", [False, True])
def test_a_program_gets_100_000_shots_of_100_bits(client, stream):
    job = client.submit(source=COUNT, args={"program": coins(100), "stream": stream})
    assert job.result(60) == [100_000 * stream, 100_000]
    assert job.replay().identical


@pytest.mark.parametrize("stream", [False, True])
def test_a_result_larger_than_any_message_arrives_whole(client, stream):
    with client.session("alpha/q0") as session:
        batch = session.submit([coins(1000), BELL], shots=17_000, stream=stream)
    large, small = batch.result(60)
    assert sum(large.counts.values()) == sum(small.counts.values()) == 17_000
    assert len(large.counts) > 16_990
    assert client.batch(batch.id).result(60) == [large, small]


def test_many_analog_samples_arrive_whole(client):
    with client.session("analog") as session:
        value = session.run({"omega": [0.1] * 1000, "duration": 0.01}, shots=700, timeout=60).value
    assert len({tuple(phases) for phases in value["samples"]}) == 700
    assert value["phases"] == value["samples"][-1]


def test_no_command_of_a_session_overtakes_one_that_is_split(client, slow):
    with client.session(slow, 1) as session:
        session.submit([reprise.Command(BELL, shots=n) for n in (1, 1100, 2)]).result(90)
    first, *pieces, last = finished(session)
    assert (first, sum(pieces), last) == (1, 1100, 2)
