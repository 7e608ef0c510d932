"""What users see while nodes, devices, connections and clients fail."""

import dataclasses
import math
import subprocess
import sys
import time
from datetime import timedelta
from itertools import groupby
from types import SimpleNamespace

import httpx
import pytest
from cluster import events, eventually, granted
from programs import BELL, DICE, ECHO

import reprise
from reprise._http import _Pool


def commands_sent(job):
    return [record.fields for record in job.records("sent") if "reservation" in record.fields]


def test_a_loop_of_200_keeps_its_reservation_through_a_failover(cluster, user):
    leader = cluster.leader()
    with reprise.connect(cluster.preferring(leader), user=user) as client:
        with client.session("alpha/q0", 600, idle=120) as session:
            window = session.hold(60)
            seen = [session.run(DICE, shots=16, timeout=60).counts for _ in range(70)]
            with cluster.killed(leader, "worker-1"):
                seen += [session.run(DICE, shots=16, timeout=60).counts for _ in range(70)]
                assert cluster.leader() != leader
            seen += [session.run(DICE, shots=16, timeout=60).counts for _ in range(60)]
            assert session.hold(60) == window
        assert len(granted(session.job)) == 1
        assert len(commands_sent(session.job)) == 200
        assert [batch.result(60)[0].counts for batch in client.attach(session.id).batches()] == seen
        assert session.job.replay().identical


def test_a_device_crash_never_reruns_a_finished_iteration(client, admin):
    with client.session("quantum", 20, move=True) as session:
        device = session.hold(60).device
        admin.tune(device, shot_s=0.001)
        try:
            batch = session.submit([reprise.Command(DICE, label=n) for n in range(200)], shots=20, stream=True)
            early = eventually(lambda: len(done := batch.so_far()) >= 10 and done)
            admin.fail(device)
            outcomes = batch.result(60)
        finally:
            admin.restore(device)
            admin.tune(device, shot_s=0.000002)
    assert [(outcome.label, outcome.ok, len(outcome.shots)) for outcome in outcomes] == [
        (n, True, 20) for n in range(200)
    ]
    assert all(outcomes[n] == outcome for n, outcome in early.items())
    before, _ = (len(list(run)) for _, run in groupby(outcome.device for outcome in outcomes))
    retried = [event["index"] for event in events(session.job, "retry")]
    assert retried in ([before], [])  # The crash may come between two commands.
    begun = [each for each in session.job.commands() if each.streamed or not each.error]  # Others were sent ahead.
    assert 200 <= len(begun) <= 200 + len(retried)
    assert session.job.replay().identical


@pytest.mark.parametrize("kind", ["session", "book"])
def test_after_a_crash_a_booking_gets_its_rest_and_a_session_a_new_turn(client, admin, kind):
    with getattr(client, kind)("alpha/q1", 8) as session:
        first = session.hold(60)
        session.run(BELL, timeout=60)
        admin.fail("alpha/q1", 1)
        eventually(lambda: events(session.job, "detached"))
        assert session.run(BELL, timeout=60).ok
        second = session.hold(60)
    assert first.start < second.start < first.end
    assert second.end <= first.end if kind == "book" else second.end - second.start > timedelta(seconds=7)


def test_a_lost_acknowledgement_makes_one_job_and_one_charge(client, proxied, proxy, admin, user):
    admin.set_quota(user, 100)
    proxy.cut_after_bytes = 0
    # The window is far off, since an open one is refunded while its agent lacks news.
    far = "def main(args):\n    emit('booked', book('quantum', 30, at = now() + 3600).ok)\n    recv(kind = 'finish')"
    job = proxied.submit(source=far)
    assert proxy.lost == 1
    eventually(lambda: job.telemetry("booked").num_rows)
    assert [status.id for status in client.jobs()] == [job.id]
    assert client.usage()[user].used == timedelta(seconds=30)


def test_a_lost_acknowledgement_delivers_a_message_once(proxied, proxy):
    job = proxied.submit(source=ECHO)
    proxy.cut_after_bytes = 0
    job.send("once")
    assert proxy.lost == 1
    job.finish()
    assert job.result(60) == 1


def test_a_message_that_was_given_up_on_does_not_swallow_the_next(cluster, client, proxy, user):
    job = client.submit(source=ECHO)
    config = dataclasses.replace(cluster.config, endpoints=(proxy.endpoint,))
    with reprise.connect(config, user=user, retry_for=3) as impatient:
        handle = impatient.job(job.id)
        proxy.muted = set(range(100))
        with pytest.raises(reprise.Unavailable):
            handle.send("saved, but never acknowledged")
        proxy.muted = set()
        handle.send("next")
    job.finish()
    assert job.result(60) == 2


def test_a_send_in_doubt_is_repeated_unchanged_and_a_refusal_is_passed_on(client, monkeypatch):
    job = client.submit(source=ECHO)
    call, sent = client._transport.call, []

    def forgetful(method, request, *rest):
        if method != "Send":
            return call(method, request, *rest)
        sent.append(request)
        if len(sent) == 2:
            raise reprise.ApiError("failed_precondition", "forgotten")
        response = call(method, request)
        if len(sent) == 1:
            raise KeyboardInterrupt
        return response

    monkeypatch.setattr(client._transport, "call", forgetful)
    with pytest.raises(KeyboardInterrupt):
        job.send("interrupted")
    monkeypatch.setattr(client._transport, "recently", lambda: (job.status().start_epoch, ""))
    with pytest.raises(reprise.ApiError, match="too old to be repeated"):
        job.send("never sent")
    job.send("next")
    job.finish()
    assert (sent[1], job.result(60)) == (sent[0], 2)


def test_lost_replies_are_read_from_the_log(cluster, client, proxied, proxy):
    job = client.submit(source=ECHO)
    # The stream of replies takes over the one open connection, and sending opens another.
    with proxied.job(job.id).connect() as connection:
        assert connection.ask("first", timeout=60) == "first"
        proxy.muted = {0}
        connection.send_all(range(5))
        assert [connection.receive(60).value for _ in range(5)] == list(range(5))
        assert proxy.lost > 0
        assert connection.ask("last", timeout=60) == "last"


def test_a_silent_node_is_left_for_another(cluster, client, user):
    follower = "journal-3" if cluster.leader() != "journal-3" else "journal-2"
    with reprise.connect(cluster.preferring(follower), user=user) as client, client.session() as session:
        session.run(BELL, timeout=60)
        with cluster.paused(follower):
            assert sum(session.run(BELL, timeout=60).counts.values()) == 1024


def test_a_status_reads_cancelling_until_that_is_certain(cluster, client):
    job = client.submit(source=ECHO, parts=2)
    with cluster.paused("worker-1", "worker-2", "worker-3"):
        assert job.cancel().state == "cancelling"
        with pytest.raises(TimeoutError, match="still cancelling"):
            job.wait(1)
    assert job.wait(60).state == "cancelled"


def test_a_final_state_never_changes(client):
    # Some cancellations come before the job's end, and some after.
    jobs = []
    for n in range(20):
        jobs.append(
            job := client.submit(source="def main(args):\n    sleep(args['s'])\n    return 1", args={"s": n / 400})
        )
        job.cancel()
    finals = [job.wait(60) for job in jobs]
    assert {status.state for status in finals} <= {"cancelled", "succeeded"}
    for job, final in zip(jobs, finals, strict=True):
        job.send("late")
        assert job.cancel() == job.finish() == client.job(job.id).status() == final


def test_retries_are_bounded(cluster, user):
    with reprise.connect(cluster.config, user=user, retry_for=2) as client:
        client.devices()
        with cluster.killed("journal-1", "journal-2"):
            began = time.monotonic()
            with pytest.raises(reprise.Unavailable, match="gave up after 2 s"):
                client.submit(source="def main(args): pass")
            assert time.monotonic() - began < 30


def test_a_client_without_a_limit_waits_out_days_of_silence(cluster, user, monkeypatch, caplog):
    handle, clock, hours = _Pool.handle_request, time.monotonic, []

    def silent_for_days(pool, request):
        if len(hours) == 5000:
            return handle(pool, request)
        hours.append(request.extensions["timeout"]["read"])
        raise httpx.TimeoutException("timed out")

    monkeypatch.setattr(_Pool, "handle_request", silent_for_days)
    hurried = SimpleNamespace(monotonic=lambda: clock() + 3600 * len(hours), sleep=lambda _: None, time=time.time)
    monkeypatch.setattr("reprise._transport.time", hurried)
    with reprise.connect(cluster.config, user=user, retry_for=math.inf) as client:
        assert client.devices()
    assert max(hours) <= 64 and caplog.text.count("does not answer") == 1


def test_a_session_gives_up_on_a_command_after_three_tries(client, admin):
    admin.tune("beta/q1", timeout_share=1, timeout_s=0.01)
    try:
        with client.session("beta/q1") as session, pytest.raises(reprise.DeviceError, match="device_timeout"):
            session.run(BELL, timeout=60)
    finally:
        admin.tune("beta/q1", timeout_share=0)
    assert len(commands_sent(session.job)) == 3


DOOMED_CLIENT = """
import sys, reprise
session = reprise.connect(user=sys.argv[1]).session("alpha/q1", 600, idle=0.5, expire=float(sys.argv[2]))
print(session.submit([sys.argv[3]] * 3).id, flush=True)
sys.stdin.read()
"""


def killed_client(cluster, user, expire):
    """Returns the id of a batch whose client was killed as soon as it had submitted it."""
    command = [sys.executable, "-c", DOOMED_CLIENT, user, str(expire), BELL]
    with subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        batch_id = process.stdout.readline().decode().strip()
        process.kill()
    return batch_id


def test_a_killed_clients_session_detaches_and_can_be_resumed(cluster, client, user):
    batch = client.batch(killed_client(cluster, user, expire=600))
    assert [sum(outcome.counts.values()) for outcome in batch.result(60)] == [1024] * 3
    job = batch.session.job
    assert eventually(lambda: events(job, "detached")) == [{"event": "detached", "rule": "idle", "id": 1}]
    eventually(lambda: not client.reservations(job=job.id))
    with client.attach(job.id) as session:
        assert session.run(BELL, timeout=60).ok
    assert events(job, "ended") == [{"event": "ended", "rule": "closed"}]


def test_a_killed_clients_session_ends_and_its_results_stay(cluster, client, user):
    batch_id = killed_client(cluster, user, expire=2)
    job = client.job(int(batch_id.partition("-")[0]))
    with pytest.raises(reprise.JobFailed, match="the session expired"):
        job.result(60)
    assert [event.get("rule") for event in events(job)] == [None, "idle", "expired"]
    assert all(outcome.ok for outcome in client.batch(batch_id).result(60))
    with pytest.raises(reprise.JobEnded, match="has ended"):
        client.attach(job.id).run(BELL, timeout=60)
