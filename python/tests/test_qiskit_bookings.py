"""Qiskit in booked windows, and what is left after a timeout or a cancellation."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta

import cirq
import pytest
from cluster import eventually, granted
from qiskit import QuantumCircuit, transpile
from qiskit.exceptions import QiskitError
from qiskit.primitives import BackendEstimatorV2, BackendSamplerV2
from qiskit.providers import JobError, JobStatus, JobTimeoutError
from qiskit.providers.exceptions import QiskitBackendNotFoundError

import reprise
import reprise.cirq
from reprise.qiskit import get_backend

DEVICE = "beta/q0"
QUEUED = 'def main(args): sleep(book(args["device"], 2).end - now())'


def one(**metadata):
    circuit = QuantumCircuit(1, metadata=metadata)
    circuit.x(0)
    return circuit.measure_all(inplace=False)


@pytest.fixture
def slow(admin, noiseless):
    admin.tune(DEVICE, shot_s=0.001)
    yield
    admin.tune(DEVICE, shot_s=0.000002)


def test_backends_and_primitives_run_in_their_owners_booking(cluster, client, user, noiseless):
    with client.book(DEVICE, 3600) as booking, reprise.connect(cluster.config, user=user) as elsewhere:
        for backend in get_backend(booking), get_backend(DEVICE, client=elsewhere), get_backend(client=client):
            job = backend.run(one(), shots=5)
            assert (job.result(30).get_counts(), job.batch.session.id) == ({"1": 5}, booking.id)
            assert BackendSamplerV2(backend=backend).run([one()], shots=5).result()[0].data.meas.get_counts() == {
                "1": 5
            }
            with backend.session() as held:
                assert BackendEstimatorV2(backend=held).run([(QuantumCircuit(1), "Z")]).result()[0].data.evs == 1
        assert get_backend("beta/q1", client=client).run(one()).batch.session.id != booking.id
    assert len(granted(booking.job)) == 1


def test_a_booking_is_joined_only_if_its_device_meets_the_needs(client):
    needs, measured = {"providers": ["alpha"]}, cirq.Circuit(cirq.measure(cirq.LineQubit(0)))
    with client.book(DEVICE, 600) as booking:
        booking.hold()
        assert get_backend(client=client, needs=needs).run(one()).result(30).device.startswith("alpha/")
        assert reprise.cirq.Sampler(client=client, needs=needs).run(measured).outcome.device.startswith("alpha/")


@pytest.mark.parametrize(
    ("options", "joins"),
    [
        ({}, False),
        ({"readable_by": ["bob"]}, True),
        ({"readable_by": ["bob"], "on_fault": "retry", "retry_unknown": True, "name": "mine"}, True),
        ({"readable_by": ["carol"]}, False),
        ({"readable_by": []}, False),
        ({"shared_with": ["bob"]}, False),
        ({"readable_by": ["bob"], "retry_unknown": False}, False),
        ({"readable_by": ["bob"], "on_fault": "abort"}, False),
    ],
)
def test_a_booking_is_joined_only_if_it_has_the_runs_own_options(client, options, joins):
    with client.book(DEVICE, 600, readable_by=["bob"], retry_unknown=True) as booking:
        booking.run("bit c; c = measure $0;", shots=1, timeout=30)
        job = get_backend(client=client, **options).run(one())
        assert (job.result(30).success, job.batch.session.id == booking.id) == (True, joins)
        result = reprise.cirq.Sampler(client=client, **options).run(cirq.Circuit(cirq.measure(cirq.LineQubit(0))))
        assert (result.outcome.device == DEVICE) == joins


def test_a_run_takes_the_one_of_several_booked_devices_that_meets_its_needs(client):
    with client.book_together(["quantum"] * 3, 600) as sessions:
        providers = {each.hold().device.partition("/")[0] for each in sessions}
        assert len(providers) == 2
        for provider in providers:
            job = get_backend(client=client, needs={"providers": [provider]}).run(one())
            assert job.result(30).device.startswith(provider) and job.batch.session.id == sessions[0].id


def test_cirq_asks_for_a_device_that_has_its_physical_qubits(client, monkeypatch):
    qubit, asked, submit = cirq.LineQubit(0), [], reprise.Session._submit_alone
    monkeypatch.setattr(reprise.Session, "_submit_alone", lambda *given: asked.append(given[-1]) or submit(*given))
    reprise.cirq.Sampler(client=client, qubits={qubit: 15}).run(cirq.Circuit(cirq.measure(qubit)))
    assert asked[0]["needs"]["qubits"] == 16


@pytest.mark.parametrize("end", [reprise.Session.close, reprise.Session.cancel])
def test_a_booking_that_is_ending_is_not_joined(client, end):
    backend = get_backend(DEVICE, client=client)
    for _ in range(3):
        end(client.book(DEVICE, 600))
        assert backend.run(one()).result(30).success


def test_a_far_booking_is_used_only_when_named(client):
    booking = client.book(DEVICE, 3600, at=datetime.now(UTC) + timedelta(days=2))
    assert get_backend(DEVICE, client=client).run(one()).result(30).success
    job = get_backend(booking).run(one())
    eventually(lambda: job.status() == JobStatus.QUEUED)
    job.cancel()
    eventually(lambda: job.status() == JobStatus.CANCELLED)
    assert len(client.reservations(job=booking.id)) == 1


def test_circuits_that_outlast_the_booking_that_they_joined_still_run(client, slow):
    with client.book(DEVICE, 2) as booking:
        job = get_backend(DEVICE, client=client).run([one()] * 5, shots=500)
        assert job.result(60).get_counts() == [{"1": 500}] * 5
    assert job.batch.session.id == booking.id


def test_a_timeout_cancels_nothing(client, slow):
    backend = get_backend(DEVICE, client=client)
    with pytest.raises(JobTimeoutError, match="goes on"), backend.session() as held:
        job = held.run([one()] * 4, shots=300)
        job.result(timeout=0.01)
    assert backend.retrieve_job(job.job_id()).result(60).get_counts() == [{"1": 300}] * 4


@pytest.mark.parametrize("in_session", [False, True])
def test_finished_circuits_stay_readable(client, slow, in_session):
    backend = get_backend(client.session(DEVICE)) if in_session else get_backend(DEVICE, client=client)
    job = backend.run([one(n=n, odd={1}) for n in range(200)], shots=300)
    eventually(job.batch.so_far)
    assert job.result(partial=True).get_counts(0) == {"1": 300}
    job.cancel()
    eventually(lambda: job.status() == JobStatus.CANCELLED)
    again = backend.retrieve_job(job.job_id()).result(60)
    assert again.results[0].header["metadata"] == {"n": 0}
    for result in job.result(60), again:
        assert (result.success, result.get_counts(0)) == (False, {"1": 300})
        with pytest.raises(QiskitError, match="cancelled"):
            result.get_counts(199)
    assert backend.run(one(), shots=1).result(20).success


def test_errors_are_qiskits(client):
    with pytest.raises(QiskitBackendNotFoundError, match="nowhere"):
        get_backend("nowhere", client=client)
    with pytest.raises(JobError):
        get_backend(client=client).retrieve_job("999999-1")


def test_a_loop_that_breaks_can_be_transpiled(client, noiseless):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(4)):
        circuit.x(0)
        circuit.measure(0, 0)
        with circuit.if_test((0, True)):
            circuit.break_loop()
    backend = get_backend(client=client)
    assert backend.run(transpile(circuit, backend), shots=5).result(60).get_counts() == {"1": 5}


@pytest.mark.parametrize("earlier_release", [False, True])
def test_circuits_that_outlast_a_booking_of_any_device_stay_on_their_backends(client, monkeypatch, earlier_release):
    if earlier_release:  # Its program knows no rule that names a device, and keeps none.
        booking_rules = reprise.client.booking_rules
        monkeypatch.setattr(reprise.client, "booking_rules", lambda *given: booking_rules(*given) | {"move": True})
        messages = reprise.session.to_messages
        monkeypatch.setattr(
            reprise.session, "to_messages", lambda each, rules: messages(each, {"stream": False, "then": rules["then"]})
        )
    with client.book("quantum", 2) as booking:
        device = booking.hold().device
        queued = client.submit(source=QUEUED, args={"device": device})
        eventually(lambda: client.reservations(job=queued.id))
        result = get_backend(device, client=client).run([one()] * 20, shots=100_000).result(90)
    assert {each.device for each in result.results if each.success} == {device}
    assert result.success != earlier_release


def test_the_backend_of_a_session_that_may_move_names_no_device(client):
    with client.session("quantum", move=True) as session, client.book("quantum", 10) as booking:
        assert get_backend(session).name == "reprise:quantum"
        assert get_backend(booking).name == "reprise:" + booking.hold().device
    with client.session("quantum") as session:
        assert get_backend(session).name == "reprise:" + session.hold().device


@pytest.mark.parametrize("first", [1, 2])
def test_a_sessions_first_job_decides_whether_a_narrow_booking_will_do(client, monkeypatch, first):
    listed = [replace(each, size=1) if each.name == DEVICE else each for each in client.devices()]
    monkeypatch.setattr(client, "devices", lambda: listed)
    with client.book(DEVICE, 3600) as booking, get_backend(client=client).session() as backend:
        jobs = [backend.run(QuantumCircuit(n).measure_all(inplace=False), tags={"n": str(n)}) for n in (first, 1, 2)]
        (device,), (session,) = {job.result(60).device for job in jobs}, {job.batch.session.id for job in jobs}
    assert (device == DEVICE) == (session == booking.id) == (first == 1)
    assert client.job(session).wait(60).state == "succeeded"
