"""Quotas, maintenance, and the reasons for which a job waits, from Python and from the command line."""

from datetime import UTC, datetime, timedelta

import pytest
from cluster import eventually
from programs import BELL, HOLDER

import reprise


def waiting_for(job):
    return eventually(lambda: job.status().waiting_for)


def test_a_project_shares_a_quota_and_gets_unused_time_back(cluster, client, admin, user):
    project = f"lab of {user}"
    admin.set_quota(project, timedelta(seconds=100), period=timedelta(days=3650), members=[user, "grace"])
    tomorrow = datetime.now(UTC) + timedelta(days=1)
    with reprise.connect(cluster.config, user="grace") as grace:
        with client.book("alpha/q0", 70, at=tomorrow, project=project):
            usage = grace.usage()[project]
            assert (usage.used.seconds, usage.allowance.seconds, usage.members) == (70, 100, (user, "grace"))
            assert usage.period_end > datetime.now(UTC)
            assert project in cluster.cli("usage", "--as", "grace")
            with pytest.raises(reprise.DeviceError, match=r"quota.*too little"):
                grace.book("alpha/q1", 31, project=project)
            job = client.submit(source=HOLDER, args={"device": "quantum", "seconds": 31}, project=project)
            assert "quota" in waiting_for(job)
        assert grace.usage()[project].used == timedelta(0)
        with grace.session("alpha/q1", 100, project=project) as session:
            session.run(BELL, timeout=60)
        assert timedelta(0) < grace.usage()[project].used < timedelta(seconds=60)
    with reprise.connect(cluster.config, user="outsider") as outsider:
        assert outsider.usage() == {}
        with pytest.raises(reprise.JobFailed, match="refused"):
            outsider.session(project=project)
    admin.remove_quota(project)
    assert client.usage() == {}


def test_only_operators_share_out_time(client, user):
    with pytest.raises(reprise.ApiError) as refusal:
        client.admin.set_quota(user, 1e6)
    assert refusal.value.code == "permission_denied"


def test_a_queued_session_says_what_it_waits_for(cluster, client):
    with cluster.operator.book("alpha/q0", 600) as ahead, client.session("alpha/q0") as session:
        batch = session.submit([BELL])
        assert "its turn on alpha/q0, number 1 in the queue" in waiting_for(session.job)
        assert "number 1 in the queue" in cluster.cli("status", session.id)
        with pytest.raises(TimeoutError, match="waits for its turn on alpha/q0"):
            batch.result(0.1)
        ahead.close()
        session.cancel()


def test_a_booking_says_what_it_waits_for(cluster, client):
    with cluster.operator.book("alpha/q0", 600) as ahead, client.book("alpha/q0", 60) as session:
        batch = session.submit([BELL])
        assert "number 2 in the queue" in waiting_for(session.job)
        assert "number 2 in the queue" in cluster.cli("status", session.id)
        with pytest.raises(TimeoutError, match="waits for its window on alpha/q0"):
            batch.result(0.1)
        assert [entry.job for entry in client.reservations(device="alpha/q0")][-2:] == [None, session.id]
        ahead.close()
        session.cancel()


def test_a_session_waits_for_a_device_that_is_down(client, admin):
    admin.fail("alpha/q1")
    try:
        eventually(lambda: client.device("alpha/q1").down)
        session = client.session("alpha/q1")
        batch = session.submit([BELL])
        assert "alpha/q1 to come back from fault" in waiting_for(session.job)
    finally:
        admin.restore("alpha/q1")
    assert batch.result(60)[0].ok


def test_maintenance_keeps_bookings_off_a_device(cluster, client, admin):
    now = datetime.now(UTC).replace(microsecond=0)
    end = now + timedelta(hours=1)
    name = admin.add_maintenance("alpha", now, end)
    try:
        assert reprise.Reservation("alpha/q0", now, end, "maintenance", None) in client.reservations(device="alpha/q0")
        assert "maintenance" in cluster.cli("reservations")
        with client.book("alpha/q0", 5) as booking:
            assert booking.hold().start == end
            assert "after maintenance" in waiting_for(booking.job)
        with pytest.raises(reprise.DeviceError, match="time_taken"):
            client.book("alpha/q1", 5, at=now + timedelta(minutes=30))
        with client.session("quantum") as session:
            assert session.run(BELL, timeout=60).device.startswith("beta/")
    finally:
        admin.remove_maintenance("alpha", name)
    with client.session("alpha/q0") as session:
        assert session.run(BELL, timeout=60).ok
