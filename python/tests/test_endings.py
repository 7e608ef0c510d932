"""Work that went wrong does not read as if it had gone well."""

from datetime import timedelta

import pytest
from cluster import events
from programs import BELL
from qiskit import QuantumCircuit
from qiskit.providers import JobStatus

import reprise
from reprise.qiskit import get_backend


@pytest.mark.parametrize("kind", ["session", "booking", "together"])
def test_what_nobody_closes_fails(client, kind):
    if kind == "together":
        session, other = client.book_together(["quantum", "analog"], 1, expire=1)
        other.close()
    else:
        session = client.book("quantum", 1, expire=1) if kind == "booking" else client.session(expire=0)
    status = session.job.wait(60)
    assert status.state == "failed" and "nobody used or closed it" in status.error
    with pytest.raises(reprise.JobEnded, match="longer expire"):
        session.run(BELL, timeout=60)


def test_a_script_that_timed_out_fails_its_session_after_its_commands_have_run(client):
    ahead = client.book("beta/q0", 600)
    with pytest.raises(TimeoutError), client.session("beta/q0") as session:
        (batch := session.submit([BELL])).result(0)
    ahead.cancel()
    status = session.job.wait(60)
    assert status.state == "failed" and "script raised TimeoutError: session" in status.error
    assert batch.result(60)[0].ok and client.batch(batch.id).result(60) == batch.result()


def test_a_scripts_exception_is_in_its_sessions_log(client):
    with pytest.raises(KeyError), get_backend(client=client).session() as backend:
        raise KeyError("11 \ud800")
    assert backend.held.job.wait(60).state == "cancelled"
    assert events(backend.held.job, "raised")[0]["error"].startswith("KeyError: '11")


def test_a_session_may_be_given_a_century(client):
    century = timedelta(days=36500)
    with client.session(idle=century, expire=century) as session:
        session.run(BELL, timeout=60)
    assert session.job.result() == {"rule": "closed"}


@pytest.mark.parametrize(
    ("widths", "status", "words", "state"),
    [([30, 30], JobStatus.ERROR, "ERROR", "failed"), ([30, 1], JobStatus.DONE, "PARTIAL COMPLETED", "succeeded")],
)
def test_a_qiskit_job_is_done_only_if_a_circuit_ran(client, widths, status, words, state):
    circuits = [QuantumCircuit(width) for width in widths]
    for circuit in circuits:
        circuit.h(circuit.qubits)
        circuit.measure_all()
    backend = get_backend(client=client)
    first = backend.run(circuits)
    for job in first, backend.retrieve_job(first.job_id()):
        assert (job.result(60).status, job.status()) == (words, status)
    assert first.batch.session.job.wait(60).state == state


def test_a_qiskit_job_that_got_no_time_is_an_error(client, admin, user):
    admin.set_quota(user, 1, period=timedelta(days=1), members=[user])
    job = get_backend(client=client).run(QuantumCircuit(1, 1))
    status = job.batch.session.job.wait(60)
    assert (job.status(), status.state) == (JobStatus.ERROR, "failed") and "quota" in status.error
