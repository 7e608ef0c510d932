"""The kit relies on little more of a vendor's backend than Qiskit promises."""

import json
import os
import threading
import time
from concurrent import futures
from contextlib import nullcontext, suppress
from functools import partial
from types import SimpleNamespace

import pytest
from qiskit.circuit import Measure
from qiskit.circuit.library import XGate
from qiskit.exceptions import QiskitError
from qiskit.providers import BackendV2, JobError, JobStatus, JobV1, Options
from qiskit.result import Result
from qiskit.transpiler import Target

from reprise import RepriseError, provider
from reprise.qiskit import agent, vendor_errors
from reprise.qiskit.agent import BackendDevice

SHOTS = 40
MEASURES = [{"name": "measure", "qubits": [n], "bits": [n]} for n in range(2)]


class Job(JobV1):
    state, fetches = JobStatus.DONE, 0

    def submit(self):
        pass

    def status(self):
        return self.state

    def cancel(self):
        self.state = JobStatus.CANCELLED

    def result(self):
        self.fetches += 1
        return Result.from_dict({"backend_name": "", "backend_version": "", "success": True} | self.metadata)


class Vendor(BackendV2):
    """Each shot of a circuit is the last number of its name. A test may have `edit` change a job's results."""

    max_circuits, kind = 10, Job

    def __init__(self, edit=lambda results: results):
        super().__init__(name="vendor")
        self.edit, self.jobs = edit, []

    @classmethod
    def _default_options(cls):
        return Options()

    @property
    def target(self):
        target = Target(num_qubits=2)
        target.add_instruction(XGate())
        target.add_instruction(Measure())
        return target

    def run(self, circuits, shots):
        names = [each.name for each in (circuits if isinstance(circuits, list) else [circuits])]
        results = [
            {"shots": shots, "success": True, "header": {"name": name}, "data": {"counts": {f"0x{name[-1]}": shots}}}
            for name in names
        ]
        self.jobs.append(self.kind(self, str(len(self.jobs)), results=self.edit(results)))
        return self.jobs[-1]


def command(number, stream=False, instructions=MEASURES):
    circuit = {"qubits": 2, "bits": 2, "registers": [[0, 1]], "physical": False, "instructions": instructions}
    call = {"command": f"1.0.{number}", "shots": SHOTS, "inputs": {}, "stream": stream, "fence": 1, "longest_shot": 1}
    call |= {"deadline": time.time() + 600, "program": '""', "circuit": json.dumps(circuit)}
    return provider.Command(call, threading.Event(), print)


def spelled(device):
    device._precedents.ran([device._prepared(command(0))[0]])
    results = device.run_together([command(n) for n in range(4)])
    return [None if isinstance(each, Exception) else int(each.shots[0], 2) for each in results]


def renamed(results, name):
    return [each | {"header": {"name": name}} for each in results]


@pytest.fixture(autouse=True)
def _hasty(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(vendor_errors, "_PAUSES_S", (0, 0))
    monkeypatch.setattr(agent, "_LONGEST_POLL_S", 0.001)


@pytest.mark.parametrize(
    ("edit", "wanted"),
    [
        (lambda results: results[::-1], [0, 1, 2, 3]),
        (lambda results: results[:1] + results[2:], [0, None, 2, 3]),
        (lambda results: results[:2] + results[1:3], [0, None, 2, None]),
        (lambda results: renamed(results, "circuit"), [0, 1, 2, 3]),
        (lambda results: renamed(results[1:], "circuit"), [None] * 4),
    ],
)
def test_no_circuit_gets_anothers_result(edit, wanted):
    assert spelled(BackendDevice("q", Vendor(edit))) == wanted


def test_a_list_whose_job_fails_with_no_results_says_why():
    (vendor := Vendor()).kind = partial(Job, success=False, status="the fridge is warm")
    vendor.edit = lambda _: []
    assert "fridge" in str(BackendDevice("q", vendor).run_together([command(0), command(1)])[0])


def test_a_single_circuit_gets_no_result_that_names_another():
    with pytest.raises(RepriseError, match="known to be this circuit's"):
        BackendDevice("q", Vendor(lambda results: renamed(results, "1.0.7"))).run(command(1))


def test_a_backend_whose_results_cannot_be_told_apart_gets_no_more_lists():
    device = BackendDevice("q", vendor := Vendor(lambda results: renamed(results, "1.0.0")))
    assert (spelled(device), spelled(device), len(vendor.jobs)) == ([None] * 4, [], 1)


def test_shots_keep_their_order_though_the_backend_has_no_option_for_that():
    memory = ["0x0"] * (SHOTS // 2) + ["0x1"] * (SHOTS // 2)
    data = {"memory": memory, "counts": {"0x0": SHOTS // 2, "0x1": SHOTS // 2}}
    device = BackendDevice("q", Vendor(lambda results: [results[0] | {"data": data}]))
    assert device.run(command(0, stream=True)).shots == [f"0{each[-1]}" for each in memory]


def answered(status):
    error = OSError(f"HTTP {status}")
    error.response = SimpleNamespace(status_code=status)
    return error


@pytest.mark.parametrize(
    "error", [ValueError("too long"), QiskitError("it has 512 gates"), answered(413), answered(504), JobError("failed")]
)
def test_no_circuit_of_a_list_comes_again_whatever_the_backend_raises(error):
    def fail(_):
        raise error

    assert spelled(BackendDevice("q", Vendor(fail))) == [None] * 4


@pytest.mark.parametrize(
    "odd",
    [
        [MEASURES[0], MEASURES[1], {"name": "barrier", "qubits": [0]}],
        [{"name": "x", "qubits": [0]}] * 5 + MEASURES,
    ],
)
def test_a_circuit_that_is_unlike_those_that_have_run_shares_no_job(odd):
    device = BackendDevice("q", vendor := Vendor())
    commands = [command(0), command(1), command(2, instructions=odd), command(3)]
    assert len(device.run_together(commands)) == 1
    device.run(command(1, instructions=[{"name": "x", "qubits": [0]}, *MEASURES]))
    assert [len(device.run_together(commands[n:])) for n in (0, 2)] == [2, 1]
    assert [len(each.metadata["results"]) for each in vendor.jobs] == [1, 1, 2, 1]


def test_circuits_that_measure_different_qubits_share_a_job():
    (device := BackendDevice("q", vendor := Vendor())).run(command(0))
    device.run_together([command(n, instructions=[MEASURES[n % 2]]) for n in range(4)])
    assert [len(each.metadata["results"]) for each in vendor.jobs] == [1, 4]


@pytest.mark.parametrize("error", [QiskitError("try again"), JobError("failed"), ConnectionError()])
def test_lists_are_as_large_after_one_has_failed(error):
    def fail(_):
        raise error

    device = BackendDevice("q", vendor := Vendor(fail))
    assert spelled(device) == [None] * 4
    vendor.edit = list
    assert spelled(device) == [0, 1, 2, 3]


@pytest.mark.known_bug("sound circuits fail")
def test_a_list_that_is_too_large_for_its_vendor_fails_no_circuit():
    def check(results):
        if len(results) > 2:
            raise ValueError("a job may have 80 shots")
        return results

    assert None not in spelled(BackendDevice("q", Vendor(check))), "sound circuits fail"


def test_a_result_is_fetched_again_after_any_librarys_timeout():
    class Slow(Job):
        def result(self):
            result = super().result()
            if self.fetches == 1:
                raise type("ReadTimeout", (Exception,), {})
            return result

    (vendor := Vendor()).kind = Slow
    assert spelled(BackendDevice("q", vendor)) == [0, 1, 2, 3]


@pytest.mark.parametrize("has_status", [True, False])
def test_a_job_that_ends_only_in_its_result_is_asked_for_that_once(monkeypatch, has_status):
    class Direct(Job):
        def status(self):
            if time.monotonic() > began + 20:
                pytest.fail("its result was never taken")
            if not has_status:
                raise NotImplementedError
            return JobStatus.DONE if self.fetches else JobStatus.RUNNING

    monkeypatch.setattr(agent, "_FETCH_AFTER_S", 0)
    monkeypatch.setattr(agent, "_FETCH_GRACE_S", 60)
    began, (vendor := Vendor()).kind = time.monotonic(), Direct
    assert (spelled(BackendDevice("q", vendor)), vendor.jobs[0].fetches) == ([0, 1, 2, 3], 1)


def test_a_job_keeps_its_device_while_it_says_that_it_runs_though_it_gives_a_result(monkeypatch):
    class Early(Job):
        asked_since = 0

        def status(self):
            self.asked_since += bool(self.fetches)
            return JobStatus.DONE if self.asked_since > 5 else JobStatus.RUNNING

    monkeypatch.setattr(agent, "_FETCH_AFTER_S", 0)
    (vendor := Vendor()).kind = Early
    assert spelled(BackendDevice("q", vendor)) == [0, 1, 2, 3] and vendor.jobs[0].asked_since > 5


def test_a_finished_job_is_fetched_without_waiting_for_a_fetch_that_sleeps(monkeypatch):
    class Drowsy(Job):
        def status(self):
            return JobStatus.DONE if is_asleep.is_set() else JobStatus.RUNNING

        def result(self):
            if not is_asleep.is_set():
                is_asleep.set()
                is_over.wait()
            return super().result()

    def wait(fetches, seconds):
        waits.append(seconds)
        return futures.wait(fetches, 0)

    is_asleep, is_over, waits = threading.Event(), threading.Event(), []
    monkeypatch.setattr(agent, "_FETCH_AFTER_S", 0)
    monkeypatch.setattr(agent, "wait", wait)
    (vendor := Vendor()).kind = Drowsy
    assert spelled(BackendDevice("q", vendor)) == [0, 1, 2, 3] and sum(waits) < 0.1
    is_over.set()


def unimplemented(_):
    raise NotImplementedError


@pytest.mark.parametrize(
    "own",
    [
        {"status": lambda _: True},
        {"status": "ONLINE"},
        {"status": unimplemented},
        {"max_circuits": property(unimplemented)},
        {"default_rep_delay": property(unimplemented)},
        {"_default_options": classmethod(lambda _: None)},
    ],
)
def test_a_backend_is_served_whatever_it_makes_of_what_is_optional(own):
    device = BackendDevice("q", type("Own", (Vendor,), own)())
    assert device.check().target.instructions and device.run(command(2, stream=True)).shots == ["10"] * SHOTS


@pytest.mark.parametrize("status", [lambda _: False, "OFFLINE", lambda _: SimpleNamespace(operational=False)])
def test_a_backend_that_says_it_is_down_is(status):
    with pytest.raises(RepriseError, match="not operational"):
        BackendDevice("q", type("Own", (Vendor,), {"status": status})()).check()


def test_a_failed_fetch_of_the_target_fails_neither_a_check_nor_a_command():
    class Fetching(Vendor):
        fails = False

        @property
        def target(self):
            self.fails = not self.fails
            if self.fails:
                raise TimeoutError
            return super().target

    device = BackendDevice("q", Fetching())
    assert device.check().target.instructions and spelled(device) == [0, 1, 2, 3]


def test_a_job_that_a_crash_has_left_ends_before_the_next_starts(monkeypatch, tmp_path):
    class Lasting(Vendor):
        def retrieve_job(self, job_id):
            if not self.is_reachable:
                raise ConnectionError
            return self.jobs[int(job_id)]

        def run(self, *given, **options):
            assert all(each.in_final_state() for each in self.jobs)
            return super().run(*given, **options)

    def crash(job, *_):
        job.state = JobStatus.RUNNING
        notes.update({each: each.read_text() for each in tmp_path.glob("*/*/*")})
        raise SystemExit

    vendor, notes = Lasting(), {}
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(agent, "_awaited", crash)
        BackendDevice("q", vendor).run(command(0))
    for path, text in notes.items():  # A real crash cleans nothing up.
        path.write_text(text)
    vendor.is_reachable = False
    with pytest.raises(RepriseError, match="may still run"):
        BackendDevice("q", vendor).check()
    with pytest.raises(RepriseError, match="may still run"):
        BackendDevice("q", vendor).run(command(1))
    vendor.is_reachable = True
    assert BackendDevice("q", vendor).run(command(1)).shots == ["01"] * SHOTS
    assert [each.state for each in vendor.jobs] == [JobStatus.CANCELLED, JobStatus.DONE]
    assert not list(tmp_path.glob("*/*/*"))


@pytest.mark.parametrize("asked", ["retrieve_job", "status"])
@pytest.mark.parametrize(
    ("error", "age_s", "is_forgotten"),
    [
        (answered(404), 0, True),
        (KeyError("old"), 0, True),
        (QiskitError("the service did not answer"), 0, False),
        (QiskitError("nothing is kept under that number"), 2 * 3600, True),
        (answered(401), 0, False),
        (answered(429), 0, False),
        (TimeoutError(), 0, False),
        (answered(500), 0, False),
        (answered(500), 2 * 3600, True),
    ],
)
def test_a_job_that_a_crash_has_left_is_forgotten_only_if_it_is_gone(
    monkeypatch, tmp_path, asked, error, age_s, is_forgotten
):
    def fail(*_):
        raise error

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    vendor = Vendor()
    vendor.retrieve_job = fail if asked == "retrieve_job" else lambda _: SimpleNamespace(status=fail)
    (note := agent.JobNote("q", vendor)).write(Job(vendor, "old"))
    os.utime(next(tmp_path.glob("*/*/*")), (time.time() - age_s,) * 2)
    with nullcontext() if is_forgotten else pytest.raises(RepriseError, match="may still run"):
        assert note.left() is None
    assert any(tmp_path.glob("*/*/*")) != is_forgotten


@pytest.mark.parametrize("error", [answered(429), QiskitError("try again"), ConnectionError()])
def test_one_failed_request_long_after_a_crash_lets_no_jobs_overlap(monkeypatch, tmp_path, error):
    def retrieve(_):
        if errors:
            raise errors.pop()
        return old

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    errors, old = [], Job(vendor := Vendor(), "old")
    vendor.retrieve_job, old.state = retrieve, JobStatus.RUNNING
    (device := BackendDevice("q", vendor))._note.write(old)
    device.check()
    for path in tmp_path.glob("*/*/*"):
        os.utime(path, (time.time() - 60,) * 2)
    errors.append(error)
    assert device.run(command(1)).shots == ["01"] * SHOTS
    assert not errors
    assert old.state == JobStatus.CANCELLED


@pytest.mark.known_bug("may still run")
def test_a_job_that_its_vendor_plainly_denies_keeps_no_device_down(monkeypatch, tmp_path):
    def deny(_):
        raise QiskitError("no such job")

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    (vendor := Vendor()).retrieve_job = deny
    (device := BackendDevice("q", vendor))._note.write(Job(vendor, "old"))
    with suppress(RepriseError):
        device.check()
    for path in tmp_path.glob("*/*/*"):
        os.utime(path, (time.time() - 300,) * 2)
    device.check()


def test_a_job_is_not_forgotten_for_an_error_that_passes():
    def retrieve(_):
        if not asked:
            asked.append(True)
            raise QiskitError("no such job")
        return job

    asked, job = [], Job(vendor := Vendor(), "old")
    vendor.retrieve_job = retrieve
    (note := agent.JobNote("q", vendor)).write(job)
    assert note.left() is job


def test_a_job_for_which_the_vendor_returns_nothing_is_forgotten(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    (vendor := Vendor()).retrieve_job = lambda _: None
    (note := agent.JobNote("q", vendor)).write(Job(vendor, "old"))
    assert note.left() is None


@pytest.mark.known_bug("the old job still runs")
def test_so_does_one_that_was_left_on_another_machine(monkeypatch, tmp_path):
    def crash(job, *_):
        job.state = JobStatus.RUNNING
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "elsewhere"))
        raise SystemExit

    vendor = Vendor()
    vendor.retrieve_job = lambda job_id: vendor.jobs[int(job_id)]
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(agent, "_awaited", crash)
        patch.setattr(agent.JobNote, "clear", lambda _: None)  # A real crash cleans nothing up.
        BackendDevice("q", vendor).run(command(0))
    BackendDevice("q", vendor).run(command(1))
    assert vendor.jobs[0].in_final_state(), "the old job still runs"
