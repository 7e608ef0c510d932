"""Work that went wrong does not read as if it had gone well."""

import os
import shutil
import subprocess
import sys
from datetime import timedelta

import pytest
from cluster import events
from programs import BELL
from qiskit import QuantumCircuit
from qiskit.providers import JobStatus

import reprise
from reprise import _ending
from reprise.qiskit import Sampler, get_backend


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


LEAVES_OPEN = """
import os, sys, reprise
with reprise.connect(user=sys.argv[1]) as client:
    session = {opening}
    session.run("qubit q; bit c; c = measure q;")
    print(session.id, flush=True)
{ending}
"""


def left_by_script(cluster, client, user, opening, ending):
    command = [sys.executable, "-c", LEAVES_OPEN.format(opening=opening, ending=ending), user]
    done = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=120)
    assert b"atexit" not in done.stderr
    return client.job(int(done.stdout))


def test_a_session_that_is_left_open_ends_as_the_last_script_that_used_it_did(cluster, client, user):
    def leave(ending, opening="client.session(idle=0, expire=8)"):
        return left_by_script(cluster, client, user, opening, ending)

    kill = "os.kill(os.getpid(), 9)"
    clean = [leave(""), leave("sys.exit()", "client.book('quantum', 1, expire=8)"), leave("raise SystemExit(0)")]
    died = {
        leave("{}['11']"): "script raised KeyError: '11'",
        leave("sys.exit(1)"): "script raised SystemExit: 1",
        leave("raise SystemExit(1)"): "script raised SystemExit: 1",
        leave("raise KeyboardInterrupt"): "script raised KeyboardInterrupt",
        leave(f"os.wait() if os.fork() else sys.exit(); {kill}"): "nobody used or closed it",
        leave("os._exit(0)"): "how its script ended is not known",
        leave(kill, f"client.attach({leave('').id})"): "nobody used or closed it",
    }
    assert [job.result(60) for job in clean] == [{"rule": "expired"}] * 3
    for job, words in died.items():
        with pytest.raises(reprise.JobFailed, match=words):
            job.result(60)


WATCHED = """
import atexit, contextlib, runpy, sys, threading
from sys import exit as imported_early
watch = runpy.run_path(sys.argv[1])
atexit.register(lambda: print(watch["fatal_error"]() is not None))
{ending}
"""


@pytest.mark.parametrize(
    "python", sorted({sys.executable, shutil.which("python3.11", path=os.defpath) or sys.executable})
)
@pytest.mark.parametrize(
    "ending",
    [
        "",
        "sys.exit(0)",
        "sys.exit(2)",
        "sys.exit('no luck')",
        "raise SystemExit(1)",
        "exit(1)",
        "exit()",
        "raise SystemExit(0)",
        "imported_early(0)",
        "sys.last_value = KeyError()",
        "def main():\n try: sys.exit(0)\n except SystemExit: raise SystemExit(1)\nmain()",
        "try: sys.exit(0)\nexcept SystemExit as e: e.code = 1; raise",
        "try: sys.exit(1)\nexcept SystemExit as e: e.code",
        "1 / 0",
        "with contextlib.nullcontext(): sys.exit()",
        "with contextlib.suppress(SystemExit): sys.exit(1)",
        "with contextlib.suppress(SystemExit): sys.exit(0)\nraise SystemExit(1)",
        "try: sys.exit(0)\nfinally: len('')",
        "try: sys.exit(0)\nexcept KeyError: pass",
        "try: 1 / 0\nexcept Exception: sys.exit(1)",
        "try: 1 / 0\nexcept Exception: sys.exit(0)",
        "threading.Thread(target=sys.exit, args=[1]).start()",
    ],
)
def test_a_script_has_failed_if_its_exit_status_says_so(ending, python):
    command = [python, "-c", WATCHED.format(ending=ending), _ending.__file__]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.stdout.strip() == str(done.returncode != 0), done.stderr


def test_an_exit_with_status_zero_closes_the_sessions_of_its_block(client):
    with (
        pytest.raises(SystemExit),
        client.session() as session,
        get_backend(client=client).session() as backend,
        client.book_together(["quantum", "analog"], 1) as together,
    ):
        sys.exit(0)
    assert [each.job.wait(60).state for each in (session, together[0], backend.held)] == ["succeeded"] * 3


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


def test_a_qiskit_job_that_got_no_time_is_an_error(client):
    job = get_backend(client=client, seconds=timedelta(days=8)).run(QuantumCircuit(1, 1))
    status = job.batch.session.job.wait(60)
    assert (job.status(), status.state) == (JobStatus.ERROR, "failed") and "limit" in status.error


def test_a_generator_that_is_left_early_does_not_fail_its_session(client):
    def samples():
        try:
            yield
        finally:
            session.close()

    session, generator = client.session(), samples()
    next(generator)
    generator.close()
    assert session.job.wait(60).state == "succeeded"


def test_an_exception_that_is_older_than_a_session_does_not_fail_it(client):
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            with client.session() as session:
                pass
    assert session.job.wait(60).state == "succeeded"


def test_a_close_in_a_finally_does_not_hide_an_exception(client):
    failing, recovering = client.session(), client.session()
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            failing.close()
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        recovering.close()
    assert "raised ZeroDivisionError" in failing.job.wait(60).error
    assert recovering.job.wait(60).state == "succeeded"


@pytest.mark.parametrize("status", JobStatus)
def test_a_status_equals_its_name_and_no_other(status):
    assert [each.name for each in JobStatus if status == each.name] == [status.name]
    assert [each for each in JobStatus if status.name != each] == [each for each in JobStatus if each != status]
    assert status in {status.name} and status.name in {status} and status != status.value


def test_a_primitives_status_is_qiskits_and_equals_ibms(client):
    job = Sampler(get_backend(client=client)).run([QuantumCircuit(1).measure_all(inplace=False)])
    job.result(60)
    assert job.status() == "DONE" and job.status() is JobStatus.DONE


def test_a_session_that_is_left_open_ends_its_process_with_no_error_of_its_own(cluster):
    source = "import os, reprise; os.kept = reprise.connect().session(expire=1); os.kept.run('wrong')"
    environment = os.environ | {"REPRISE_CONFIG": str(cluster.folder / "client.json")}
    ended = subprocess.run([sys.executable, "-c", source], env=environment, capture_output=True, text=True)
    assert ended.stderr.splitlines()[-1].startswith("reprise.errors.DeviceError"), ended.stderr
