"""A session runs all that it takes, and says at once what it does not take."""

import json
import threading
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pytest
from cluster import events, eventually
from programs import BELL, DICE

import reprise
from reprise import Command

LARGE = BELL + "//" + "x" * 100_000


def far_booking(client, **options):
    return client.book("alpha/q0", 60, at=datetime.now(UTC) + timedelta(days=5), **options)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr("reprise.session._ROOM_PATIENCE_S", 0, raising=False)


def test_a_full_session_refuses_a_whole_batch_whoever_filled_it(client, impatient):
    booking = far_booking(client, memory_mib=16)
    taken = booking.submit([LARGE] * 40)
    with pytest.raises(reprise.ApiError, match=r"has room for .* memory_mib"):
        client.attach(booking.id).submit([LARGE] * 40)
    taken.cancel()
    assert {outcome.error for outcome in taken.result(60)} == {"cancelled"}
    assert [batch.id for batch in booking.batches()] == [taken.id]
    assert not booking.submit([LARGE] * 40).done()


def test_batches_wait_for_room_in_a_session_that_is_working(client):
    with client.session(memory_mib=16) as session:
        batches = [session.submit([LARGE] * 40, shots=1) for _ in range(6)]
    assert all(outcome.ok for batch in batches for outcome in batch.result(60))


def test_small_commands_can_fill_the_queue_and_be_cancelled(client):
    booking = far_booking(client, memory_mib=32)
    batch = booking.submit([Command("qubit q;", {"t": n}) for n in range(100_000)])
    batch.cancel()
    assert [outcome.error for outcome in batch.result(120)] == ["cancelled"] * 100_000
    assert booking.job.status().state == "running"


@contextmanager
def failed(client, admin, device):
    admin.fail(device)
    try:
        eventually(lambda: client.device(device).down)
        yield
    finally:
        admin.restore(device)


def test_a_batch_that_is_cancelled_while_the_device_is_down_never_starts(client, admin):
    with failed(client, admin, "beta/q1"):
        session = client.session("beta/q1")
        first, second = session.submit([BELL] * 5), session.submit([BELL] * 5)
        first.cancel()
        second.cancel()
        kept = session.submit([BELL])
    assert kept.result(60)[0].ok
    assert {outcome.error for batch in (first, second) for outcome in batch.result(60)} == {"cancelled"}
    session.close()
    session.job.wait(60)
    assert len(list(session.job.commands())) == 1


def test_a_cancelled_batch_ends_while_the_device_is_down(client, admin):
    with failed(client, admin, "beta/q1"):
        batch = client.session("beta/q1").submit([BELL])
        batch.cancel()
        assert batch.result(3)[0].error == "cancelled"


def test_a_booking_outlives_a_batch_that_is_cancelled_while_its_device_is_down(client, admin):
    booking = client.book("beta/q1", 600, expire=2)
    assert booking.run(BELL, timeout=60).ok
    with failed(client, admin, "beta/q1"):
        eventually(lambda: events(booking.job, "detached"))
        first, second = booking.submit([BELL]), booking.submit([BELL])
        second.cancel()
        assert second.result(30)[0].error == "cancelled" and not first.done()
        first.cancel()
        assert first.result(30)[0].error == "cancelled"
        with pytest.raises(TimeoutError):
            booking.job.wait(3)
    assert booking.run(BELL, timeout=60).ok
    booking.close()
    booking.job.wait(60)
    assert len(list(booking.job.commands())) == 2


def test_what_is_taken_while_the_device_is_down_runs(client, admin, impatient):
    with failed(client, admin, "beta/q1"):
        session, batches = client.session("beta/q1", memory_mib=16), []
        with pytest.raises(reprise.ApiError, match="has room for"):
            for _ in range(12):
                batches.append(session.submit([LARGE] * 10, shots=1))
    assert [outcome.ok for batch in batches for outcome in batch.result(60)] == [True] * 60


@pytest.mark.parametrize("before", [0, 20], ids=["first message", "a later message"])
def test_a_command_that_the_job_cannot_read_is_refused(client, before):
    deep = 0
    for _ in range(300):
        deep = [deep]
    with client.session() as session:
        with pytest.raises(reprise.ApiError, match="malformed"):
            session.submit([LARGE] * before + [Command(BELL, label=deep)], shots=1)
        label = [1.0, -0.0, 1e19, 2**62, "größe \u2028 \0", {"1": None}]
        assert repr(session.submit([Command(BELL, label=label)]).result(60)[0].label) == repr(label)


@pytest.mark.parametrize("ending", [KeyboardInterrupt, SystemExit], ids=["interrupted", "dead"])
def test_a_submit_that_is_cut_off_leaves_no_part_of_a_batch_to_run(client, monkeypatch, ending):
    session = client.session()
    send = session._channel.send

    def cut_off(*arguments):
        send(*arguments)
        raise ending

    with monkeypatch.context() as patch, pytest.raises(ending):
        patch.setattr(session._channel, "send", cut_off)
        session.submit([LARGE] * 20)
    with client.attach(session.id) as other:
        later = other.submit([BELL])
    assert [batch.id for batch in session.batches()] == [later.id]
    assert len(list(session.job.commands())) == 1


def test_a_submit_that_is_interrupted_once_all_of_it_is_sent_cancels_its_batch(client, monkeypatch):
    booking = far_booking(client)
    send, sent = booking._channel.send, []

    def interrupted(messages, *arguments):
        posted = send(messages, *arguments)
        sent.extend(command for message in messages for command in message.get("commands", []))
        if len(sent) == 20:
            sent.clear()
            raise KeyboardInterrupt
        return posted

    monkeypatch.setattr(booking._channel, "send", interrupted)
    with pytest.raises(KeyboardInterrupt):
        booking.submit([LARGE] * 20)
    (batch,) = eventually(booking.batches)
    eventually(lambda: len(batch.so_far()) == 20)
    assert {outcome.error for outcome in batch.so_far().values()} == {"cancelled"}


@pytest.mark.parametrize("use", [lambda s: s.submit([BELL]), reprise.Session.hold, reprise.Session.close])
def test_a_submit_that_loses_the_cluster_names_its_batch_and_the_next_call_cancels_that(client, monkeypatch, use):
    booking = far_booking(client)
    call, sends = booking._transport.call, []

    def down_after_one_send(method, request, *arguments, **options):
        if method == "Send":
            sends.append(sum(len(json.loads(each["payload"]["json"])["commands"]) for each in request["messages"]))
            if len(sends) > 1:
                raise reprise.Unavailable("unavailable", "no node answers")
        return call(method, request, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(booking._transport, "call", down_after_one_send)
        with pytest.raises(reprise.Unavailable, match="no node answers") as raised:
            booking.submit([LARGE] * 20)
    later = use(booking)
    batch = eventually(booking.batches)[0]
    assert f"batch {batch.id} " in str(raised.value)
    # The second send was in doubt, and has been repeated whole.
    eventually(lambda: sum(sends) < len(batch.so_far()) == 20)
    assert {outcome.error for outcome in batch.so_far().values()} == {"cancelled"}
    submitted = [later.id] if isinstance(later, reprise.Batch) else []
    assert [each.id for each in booking.batches()] == [batch.id, *submitted]
    booking.cancel()


def test_a_queued_batch_is_found_and_a_mistyped_one_is_not(client):
    booking = far_booking(client)
    batch = booking.submit([BELL] * 2)
    assert [each.id for each in booking.batches()] == [batch.id]
    found, mistyped = client.batch(batch.id), client.batch(batch.id + "f")
    with pytest.raises(reprise.NotFound, match="no batch"):
        mistyped.result(60)
    with pytest.raises(TimeoutError, match="0 of 2"):
        found.result(1)


def test_a_session_that_has_ended_takes_nothing(client):
    with client.session() as session:
        pass
    with pytest.raises(reprise.JobEnded):
        client.attach(session.id).submit([BELL])


def test_each_of_devices_booked_together_can_be_found_again(client):
    first, second = client.book_together(["alpha/q0", "alpha/q1"], 60, at=datetime.now(UTC) + timedelta(days=6))
    batch = second.submit([BELL] * 3)
    client.batch(batch.id).cancel()
    assert [outcome.error for outcome in batch.result(30)] == ["cancelled"] * 3
    assert client.attach(second.id, 1).hold(60).device == "alpha/q1"
    with pytest.raises(ValueError, match="say which"):
        client.attach(second.id).submit([BELL])
    first.close()
    with pytest.raises(reprise.RepriseError, match="closed"):
        client.attach(first.id, 0).submit([BELL])


def test_distrusted_shots_are_named(client, admin):
    admin.tune("alpha/q0", noisy_share=0.3)
    try:
        with client.session("alpha/q0") as session:
            outcomes = session.submit([DICE] * 10, shots=100, stream=True).result(60)
    finally:
        admin.tune("alpha/q0", noisy_share=0)
    results = [r.fields for r in session.job.records("delivery") if r.fields.get("kind") == "result"]
    shots = [fields.get("noisy", False) for fields in results if "command" not in fields]
    assert all(outcome.noisy for outcome in outcomes)
    assert [n in outcome.noisy_shots for outcome in outcomes for n in range(100)] == shots


def test_the_command_that_meets_each_windows_end_is_not_given_up(client, admin):
    admin.tune("beta/q0", shot_s=0.0001)
    try:
        with client.session("beta/q0", 0.3) as session:
            outcomes = session.submit([BELL] * 12, shots=3600).result(120)
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    assert [outcome.error or sum(outcome.counts.values()) for outcome in outcomes] == [3600] * 12


def test_a_command_outlasts_short_windows_that_its_agent_sleeps_through(cluster, client, admin):
    admin.tune("beta/q0", shot_s=0.0001)
    try:
        with client.session("beta/q0", 0.3) as session:
            session.run(BELL, shots=1, timeout=60)
            batch = session.submit([BELL] * 3, shots=3600)
            cluster.starve("agent-1", "agent-2", stall_s=0.35, times=8)
            outcomes = batch.result(120)
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    assert [outcome.error or sum(outcome.counts.values()) for outcome in outcomes] == [3600] * 3


def test_sessions_whose_results_are_unread_keep_few_threads(client, monkeypatch):
    monkeypatch.setattr("reprise._channel._IDLE_S", 0)
    batches, earlier = [], set(threading.enumerate())
    for _ in range(40):
        batches.append((session := client.session()).submit([BELL], shots=1))
        session.close()
    eventually(lambda: sum(thread.name == "reprise-replies" for thread in set(threading.enumerate()) - earlier) <= 20)
    assert all(batch.result(60)[0].ok for batch in batches)


def test_a_session_does_not_expire_while_a_batch_is_arriving(client):
    session = client.session(expire=5)
    command = {"program": BELL, "inputs": None, "shots": 1, "label": None}
    piece = {"commands": [command], "total": 2, "stream": False}
    session.job.send(piece | {"first": 0, "later": 2000}, tag=7)
    client.submit(source="def main(args): sleep(6)").wait(60)
    session.job.send(piece | {"first": 1, "later": 0}, tag=7)
    assert "expired" in session.job.wait(50).error
    assert sum(not each.error for each in session.job.commands()) == 2
