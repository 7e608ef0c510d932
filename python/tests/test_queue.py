"""Sessions and Qiskit runs in the fair queue, and what researchers and operators see of it."""

import dataclasses
from datetime import UTC, datetime, timedelta

import pytest
from cluster import events, eventually
from programs import BELL
from qiskit import QuantumCircuit

import reprise
from reprise.qiskit import get_backend
from reprise.qiskit.needs import needs_of, placement

DEVICE = "alpha/q0"
SECOND = timedelta(seconds=1)
COIN = QuantumCircuit(1)
COIN.h(0)
COIN.measure_all()


@pytest.fixture
def other(cluster, user):
    with reprise.connect(cluster.config, user="b" + user) as other:
        yield other


@pytest.fixture
def blocker(cluster):
    """A session that has the device until it is closed."""
    with cluster.operator.session(DEVICE, idle=60) as session:
        session.hold(60)
        yield session


def enqueue(client, shots=10, **options):
    """Returns the job of a session whose one command waits in the queue."""
    session = client.session(DEVICE, **options)
    session.submit([BELL], shots=shots)
    session.close()
    eventually(lambda: session.job.status().queue)
    return session.job


def in_order_of_service(jobs):
    for job in jobs:
        job.result(60)
    return sorted(jobs, key=lambda job: events(job, "booked")[0]["start"])


def test_priorities_and_deadlines_order_only_a_researchers_own_work(client, other, cluster):
    with client.session(DEVICE, idle=60) as first:
        first.run(BELL, timeout=60)
        # `why` explains the last record of an epoch, so the turn of `later` must outlast the epoch of its grant.
        plain, later = enqueue(client), enqueue(client, shots=100_000)
        due = enqueue(client, deadline=datetime.now(UTC) + timedelta(hours=1))
        urgent, light = enqueue(client, priority=9), enqueue(other)
        order = [light, urgent, due, plain, later]
        places = [job.status().queue for job in order]
        assert [each.place for each in places] == [1, 2, 3, 4, 5]
        assert (places[4].ahead.other_projects, places[4].ahead.own) == (1, 3)
        assert places[0].since < places[0].likely_start < places[4].likely_start
        assert next(each for each in client.jobs() if each.id == later.id).queue.place == 5
        assert "1 of other projects, 0 of colleagues, 3 of its owner" in cluster.cli("status", later.id)
        assert "has been in the queue" in str(later.why("wait"))
    assert in_order_of_service(order) == order

    steps = {step.kind: step.text for step in later.why("wait").steps}
    assert steps["ahead_own"].startswith("3 came first") and f"job {urgent.id} " in steps["ahead_own"]
    assert steps["ahead_projects"].startswith("1 came first") and "job" not in steps["ahead_projects"]
    assert f"job {light.id} " in cluster.cli("why", later.id, "wait")
    grant = later.why(reservation=1, epoch=granted_in(later))
    assert "ahead_own" in [step.kind for step in grant.steps], str(grant)


def granted_in(job):
    return next(record.epoch for record in job.records("reservation") if record.fields["kind"] == "granted")


def test_runs_pay_for_what_they_use_and_wait_at_their_quota(client, admin, user):
    admin.set_quota(user, 0)
    runs = [get_backend(client=client).run(COIN, shots=10) for _ in range(8)]
    job = runs[0].batch.session.job
    place = eventually(lambda: job.status().queue)
    assert place.at_quota and place.likely_start is None and runs[0].status().name == "QUEUED"
    admin.set_quota(user, 30)
    assert all(run.result(60).success for run in runs)
    eventually(lambda: timedelta(0) < client.usage()[user].used < timedelta(seconds=15))
    admin.remove_quota(user)


def test_a_cancelled_batch_leaves_the_queue(client, blocker):
    with client.session(DEVICE) as session:
        batch = session.submit([BELL])
        eventually(lambda: session.job.status().queue)
        batch.cancel()
        assert batch.result(60)[0].error == "cancelled"
        eventually(lambda: not session.job.status().queue)
        blocker.close()
        assert session.run(BELL, timeout=60).ok
    assert len(events(session.job, "booked")) == 1


def test_an_operator_sets_shares_and_tries_others(client, other, admin, user, cluster, blocker):
    admin.set_quota(lab := "lab " + user, None, members=[user])
    admin.set_share(lab, 1000)
    cluster.cli("shares", "set", user, "--stated", "72h")
    admin.set_share(user, 2)
    theirs, mine = ([enqueue(each, 20_000) for _ in range(4)] for each in (other, client))
    blocker.close()
    assert in_order_of_service(mine + theirs) == theirs[:1] + mine + theirs[1:]

    kinds = [step.kind for step in theirs[3].why("wait").steps if step.kind.startswith("ahead")]
    assert kinds == ["ahead_projects", "ahead_own"]

    project, member = client.shares()
    assert (project.project, project.researcher, project.share) == (lab, None, 1000)
    assert 0 < project.used < project.due < 1 and project.recent_use > timedelta(0)
    assert (member.researcher, member.share, member.used, member.stated) == (user, 2, 1, timedelta(hours=72))
    assert lab in cluster.cli("shares") and "unlimited" in cluster.cli("usage")

    last = datetime.now(UTC) - blocker.job.status().submitted_at + timedelta(seconds=10)
    assert all(each.recorded == each.tried for each in admin.try_shares({lab: 1000}, last=last).waits)
    waits = {each.researcher: each for each in admin.try_shares({lab: 0.001}, last=last).waits}
    assert waits[user].tried.mean > waits[user].recorded.mean and waits[user].requests == 4
    assert waits["b" + user].tried.mean < waits["b" + user].recorded.mean
    assert user in cluster.cli("shares", "try", f"{lab}=0.001", "--last", "1m")
    admin.remove_quota(lab)


def test_a_share_out_of_bounds_is_refused(admin):
    for name, change in ("x", {"share": 0}), ("x", {"share": 1e7}), ("x", {"stated": 0}), ("x", {}), ("", {"share": 1}):
        with pytest.raises(reprise.ApiError) as refusal:
            admin.set_share(name, **change)
        assert refusal.value.code == "invalid_argument"


def test_an_operator_allows_more_stated_time(client, admin, user):
    at = datetime.now(UTC) + timedelta(days=200)
    with pytest.raises(reprise.DeviceError, match="limit"):
        client.book(DEVICE, timedelta(days=2), at=at)
    admin.set_share(user, stated=timedelta(days=2))
    client.book(DEVICE, timedelta(days=2), at=at).close()


def test_a_session_goes_only_to_a_device_that_it_can_use(client):
    with client.session(needs={"providers": ["beta"], "gates": ["cx"]}) as session:
        assert session.run(BELL, timeout=60).device.startswith("beta/")
    with client.session(needs={"qubits": 500}) as session, pytest.raises(reprise.DeviceError, match="no_such_device"):
        session.run(BELL, timeout=60)


@pytest.mark.parametrize(
    "wrong",
    [
        {"priority": "high"},
        {"priority": 1 << 40},
        {"deadline": 5},
        {"deadline": datetime.max.replace(tzinfo=UTC)},
        {"needs": {"gates": ["x" * 999]}},
        {"needs": {"qbits": 2}},
        {"needs": {"gates": "cx"}},
    ],
)
def test_wrong_options_start_no_job(client, wrong):
    with pytest.raises((TypeError, ValueError)):
        client.session(**wrong)
    assert not list(client.jobs())


def test_a_batch_needs_what_its_circuits_use_if_some_device_has_it():
    inner = QuantumCircuit(2)
    inner.cz(0, 1)
    circuit = QuantumCircuit(6, 1)
    circuit.measure(0, 0)
    with circuit.if_test((0, 1)):
        circuit.append(inner.to_gate(), [0, 1])
    needs = needs_of(circuit)
    assert needs == {"qubits": 6, "gates": ["cz", "if_else", "measure"]}

    small = reprise.Device("a/small", "quantum", 5, False, None)
    plain = reprise.Device("a/plain", "quantum", 9, False, None, ("cz", "measure"))
    able = dataclasses.replace(plain, name="a/able", gates=tuple(needs["gates"]))
    assert placement([needs], [small, plain, able])["unfit"] == ["a/small", "a/plain"]
    assert placement([needs], [small, plain]) == {"needs": {"qubits": 6, "gates": []}, "unfit": ["a/small"]}


def test_a_session_fills_a_gap_until_a_command_is_too_long_for_it(client, other, admin):
    admin.tune(DEVICE, shot_s=0.01)
    try:
        with client.session(DEVICE, 600) as session:
            with other.book(DEVICE, 60, at=datetime.now(UTC) + timedelta(minutes=2)):
                assert session.run(BELL, shots=1, timeout=60).ok
                batch = session.submit([BELL], shots=20_000)
                eventually(lambda: (place := session.job.status().queue) and datetime.now(UTC) - place.since > SECOND)
                assert len(eventually(lambda: events(session.job, "booked"))) == 1
            whole = eventually(lambda: events(session.job, "booked")[1:])[0]
            assert whole["end"] - whole["start"] == pytest.approx(600)
            batch.cancel()
    finally:
        admin.tune(DEVICE, shot_s=0.000002)
