"""Sessions, bookings and the edges of windows."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime, timedelta

import pytest
from cluster import events, eventually, granted, nothing_verified
from programs import BELL, DICE
from qiskit import QuantumCircuit
from qiskit.providers import JobStatus

import reprise
from reprise import Command
from reprise.qiskit import get_backend


def test_one_circuit_of_ten_fails_and_nine_stay_readable(client):
    with client.session() as session:
        batch = session.submit([BELL] * 4 + ["OPENQASM 3.0;\nqubit q;\nnogate q;"] + [BELL] * 5, shots=100)
    for outcomes in (batch.result(60), client.batch(batch.id).result(60)):
        assert [sum(outcome.counts.values()) for outcome in outcomes if outcome.ok] == [100] * 9
        with pytest.raises(reprise.DeviceError, match=r"3.*nogate"):
            _ = outcomes[4].counts


def test_two_runs_of_one_circuit_get_different_samples(client):
    samples = []
    for _ in range(2):
        with client.session("alpha/q0", seed=1) as session:
            samples += [session.run(DICE, shots=32, stream=True, timeout=60).shots for _ in range(2)]
            samples += [outcome.shots for outcome in session.submit([DICE] * 2, shots=32, stream=True).result(60)]
    assert len({tuple(shots) for shots in samples}) == 8


def test_a_large_batch_keeps_its_order(client, noiseless):
    flips = "OPENQASM 3.0; input float t; qubit q; bit c; rx(t * pi) q; c = measure q; //" + "." * 2000
    bits = [n * n // 7 % 2 for n in range(700)]
    with client.session() as session:
        outcomes = session.submit([Command(flips, {"t": bit}) for bit in bits], shots=3).result(60)
    assert [outcome.counts for outcome in outcomes] == [{str(bit): 3} for bit in bits]


def test_many_streamed_shots_add_up_to_the_counts(client):
    with client.session() as session:
        outcome = session.run(DICE, shots=100_000, stream=True, timeout=60)
    assert Counter(outcome.shots) == outcome.counts


def test_an_analog_session(client):
    pair = {"omega": [0.3, -0.3], "couplings": [[0, 1, 1.0]], "k": 0.5, "duration": 40.0}
    with client.session("analog") as session:
        outcome = session.run(pair, shots=2, stream=True, timeout=60)
    assert len(outcome.shots) == 2
    assert outcome.shots[-1] == outcome.value["phases"]


def test_threads_share_a_session(client):
    with client.session() as session, ThreadPoolExecutor(8) as pool:
        totals = pool.map(lambda shots: sum(session.run(BELL, shots=shots, timeout=60).counts.values()), range(1, 41))
        assert list(totals) == list(range(1, 41))


def test_bad_commands_are_refused_before_they_are_sent(client):
    with client.session() as session:
        for error, call in [
            (ValueError, lambda: session.run(BELL, shots=0)),
            (ValueError, lambda: session.run(BELL, {"theta": "wide"})),
            (TypeError, lambda: session.run(BELL, {"secret": "0110"})),
            (ValueError, lambda: session.run(BELL, {"n": 2**53 + 1})),
            (ValueError, lambda: session.submit([])),
            (TypeError, lambda: session.submit(BELL)),
            (TypeError, lambda: session.run(42)),
        ]:
            with pytest.raises(error):
                call()
        assert session.run(BELL, timeout=60).ok
    with pytest.raises(reprise.RepriseError, match="closed"):
        session.run(BELL)


def test_an_exception_cancels_the_session(client):
    with pytest.raises(ZeroDivisionError), client.session() as session:
        batch = session.submit([BELL])
        batch.result(60)
        _ = 1 / 0
    assert session.job.wait(60).state == "cancelled"
    assert client.batch(batch.id).so_far() == batch.so_far() != {}


def test_a_session_renews_its_window_and_loses_no_command(client, admin):
    admin.tune("beta/q0", shot_s=0.001)
    try:
        with client.session("beta/q0", 1) as session:
            outcomes = session.submit([BELL] * 60, shots=40).result(60)
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    assert all(outcome.ok for outcome in outcomes)
    assert len(granted(session.job)) >= 3


def test_a_booking_is_one_window(client):
    start = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=3)
    with client.book("alpha/q1", 1.5, at=start) as booking:
        assert booking.hold(60) == reprise.Window(1, "alpha/q1", start, start + timedelta(seconds=1.5))
        with pytest.raises(reprise.DeviceError, match="time_taken"):
            client.book("alpha/q1", 1, at=start)
        assert booking.run(BELL, timeout=60).ok
        next(record for record in booking.job.records("telemetry", follow=True) if "rule" in record.fields["value"])
        with pytest.raises(reprise.DeviceError, match="window_ended"):
            booking.run(BELL, timeout=60)
    assert len(events(booking.job, "booked")) == 1


EDGE = """
def work(args, parent):
    window = book("beta/q1", args["seconds"], at = args["at"])
    sent, errors = [], {}
    for offset, shots in args["commands"]:
        sleep(max(window.end + offset - now(), 0.0))
        sent.append(run(window, "qubit q; bit c; c = measure q;", shots = shots, wait = False))
    while len(errors) < len(sent):
        m = recv()
        errors[m.command] = m.error
    send(parent, None)
    sleep(0.5)  # A second outcome would come now.
    return {"sent": sent, "errors": [errors[command] for command in sent]}

def main(args):
    spawn(work, args, me(), domain = "quantum", watch = True)
    recv(kind = "message")
    if args.get("asked"):
        reply(recv(kind = "client").origin)
    return recv(kind = "exit").value
"""


@pytest.mark.parametrize("overrun", [[], [(-0.5, 1900)]], ids=["quick commands", "a command of 1.9 s"])
def test_work_at_a_windows_end_gets_one_outcome_and_the_next_owner_starts_on_time(cluster, client, admin, overrun):
    end = int(datetime.now(UTC).timestamp()) + 5
    commands = [(-2.0, 1), *overrun, *((n / 100, 5) for n in range(-6, 4)), (0.3, 1)]
    admin.tune("beta/q1", shot_s=0.001)
    try:
        job = client.submit(source=EDGE, args={"at": end - 2, "seconds": 2.0, "commands": commands})
        # The next window is too short for its owner to wait for the other's work.
        args = {"at": end, "seconds": 1.0, "commands": [(-9.0, 1)], "asked": True}
        successor = cluster.operator.submit(source=EDGE, args=args)
        # A record has the time at which its epoch began, however long that lasted. So the outcome is timed here.
        with successor.connect() as connection:
            connection.ask(None, timeout=60)
            answered = datetime.now(UTC).timestamp()
        result = job.result(60)
        assert successor.result(60)["errors"] == [None]
    finally:
        admin.tune("beta/q1", shot_s=0.000002)

    logged = Counter(record.fields.get("command") for record in job.records("delivery", "rejection"))
    assert [logged[command] for command in result["sent"]] == [1] * len(commands)
    ran = result["errors"].count(None)
    assert result["errors"] == [None] * ran + ["window_ended"] * (len(commands) - ran)
    assert ran == 1 if overrun else 1 <= ran <= 7
    assert granted(successor)[0]["start"] == granted(job)[0]["end"] == end * 10**9
    assert sum("command" in record.fields for record in successor.records("delivery")) == 1
    assert answered >= end - 0.01


def test_devices_are_booked_together_or_not_at_all(client, admin):
    pair = {"omega": [0.3, -0.3], "couplings": [[0, 1, 1.0]], "k": 0.5, "duration": 1.0}
    with client.book_together(["beta/q1", "analog"], 30) as (quantum, analog):
        windows = quantum.hold(60), analog.hold(60)
        assert len({(window.start, window.end) for window in windows}) == 1
        assert len(analog.run(pair, shots=2, stream=True, timeout=60).shots) == 2
        admin.fail("beta/q1", 0.3)
        eventually(lambda: events(quantum.job, "detached"))
        assert quantum.run(BELL, timeout=60).device == "beta/q1"
        assert windows[0].start < quantum.hold(60).start < quantum.hold(60).end <= windows[0].end

        later = windows[0].start + timedelta(seconds=10)
        with pytest.raises(reprise.DeviceError, match="time_taken"):
            client.book_together(["beta/q0", "beta/q1"], 5, at=later)
        assert not [entry for entry in client.reservations(device="beta/q0") if entry.start == later]


def test_a_far_booking_outlives_an_outage_and_answers_while_it_waits(client, admin):
    booking = client.book("beta/q0", 3600, at=datetime.now(UTC) + timedelta(days=3))
    window, batch = booking.hold(60), booking.submit([BELL])
    admin.fail("beta/q0")
    eventually(lambda: client.device("beta/q0").down)
    admin.restore("beta/q0")
    eventually(lambda: not client.device("beta/q0").down)
    assert booking.hold(60) == window

    def state():
        return [entry.state for entry in client.reservations(job=booking.id)]

    admin.fail("beta/q0", timedelta(days=4))
    eventually(lambda: state() not in ([], ["granted"]))
    admin.restore("beta/q0")
    eventually(lambda: state() == ["granted"])
    assert booking.hold(60).start == window.start
    assert not batch.done()
    booking.cancel()


def test_a_batch_is_listed_though_its_outcome_came_before_the_log_had_it(client):
    with client.session() as session, ThreadPoolExecutor(1) as pool:
        with nothing_verified(client):
            batch = session.submit([BELL])
            batch.result(60)
            wait([listed := pool.submit(session.batches)], 1)
        assert [each.id for each in listed.result(60)] == [batch.id]


def test_a_booking_that_has_moved_takes_no_more_than_its_rest(client, admin):
    admin.tune("beta/q0", shot_s=0.001)
    try:
        ahead = client.book("beta/q0", 600)
        with client.book("beta/q0", 20) as booking:
            batch = booking.submit([Command(BELL, shots=n) for n in (2100, 19_000, 10)])
            eventually(lambda: list(booking.job.commands()))
            ahead.cancel()
            first, long, short = batch.result(60)
            assert first.ok and short.ok and "shots that fit" in long.error
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    moves = [record.fields for record in booking.job.records("reservation") if record.fields["kind"] == "moved"]
    assert granted(booking.job)[-1]["end"] <= moves[-1]["end"]


def test_outcomes_that_a_faulty_worker_touched_are_not_returned_as_sound(client, monkeypatch):
    backend = get_backend(client=client)
    done = backend.run(QuantumCircuit(1).measure_all(inplace=False), shots=3)
    done.result(60)
    session = client.session()
    session.run(BELL, timeout=60)
    call = client._transport.call

    def marked(method, *request, **options):
        answer = call(method, *request, **options)
        return {"job": answer["job"] | {"mismatch": {"fault": "3"}}} if method == "GetJob" else answer

    with monkeypatch.context() as patch:
        patch.setattr(client._transport, "call", marked)
        batch, found = client.batch(done.job_id()), backend.retrieve_job(done.job_id())
        for read in batch.result, found.result, lambda: found.result(partial=True), lambda: session.__exit__(None):
            with pytest.raises(reprise.JobEnded, match=r"fault 3.* may be wrong"):
                read()
        assert found.status() == JobStatus.ERROR
        assert sum(batch.so_far()[0].counts.values()) == 3
