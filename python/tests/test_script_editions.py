"""A script's job keeps the client that it began with, whichever release starts the script again."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from cluster import NODES, PATIENCE_S, ROOT, Cluster, Provider, Runner, eventually
from qiskit import QuantumCircuit
from releases import build, unpack
from script_runs import PRELUDE, printed

from reprise.qiskit import runtime

# These have editions 0 and 1. Clusters of the sixth can upgrade to this release while they serve.
FIFTH_RELEASE, SIXTH_RELEASE = "794c98bf", "00ee13eb"

# Each line of output depends on something that has changed since.
CHANGED = """
import dataclasses, numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.transpiler import CouplingMap
from reprise.qiskit import Estimator, Sampler, get_backend
from vendor import DEADLY_SHOTS, Pulse

def attempt(name, act):
    try:
        print(name, act())
    except Exception as error:
        print(name, "raised", error)

anywhere, chip = get_backend(), get_backend("vendor/chip")
ring = QuantumCircuit(3, 1, name="ring")
ring.cx([0, 1, 2], [1, 2, 0]), ring.measure([0, 1], [0, 0])
routed = transpile(ring, coupling_map=CouplingMap.from_line(3), optimization_level=1)
attempt("routed", lambda: Sampler(anywhere).run([routed], shots=9).result()[0].data.c.get_counts())

pulsed = QuantumCircuit(1, 1)
pulsed.append(Pulse(0), [0]), pulsed.measure(0, 0)
with chip.session() as held:
    job = held.run(transpile(pulsed, chip), shots=9)
    print("own gates", job.result().get_counts(), sorted(chip.operation_names))
print("status", job.status() == "DONE")
print("fields", client.describe("vendor/chip").instructions[0], *dataclasses.asdict(job.batch.session.job.status()))

flipped, twirls = QuantumCircuit(3, name="flipped"), {"num_randomizations": 8, "shots_per_randomization": DEADLY_SHOTS}
flipped.x(range(3))
options = {"twirling": twirls, "resilience": {"measure_noise_learning": twirls}, "resilience_level": 1}
attempt("unplaced", lambda: Estimator(anywhere, options).run([(flipped, "IIZ")]).result()[0].data.evs)
placed = transpile(flipped, chip, initial_layout=[0, 1, 2])
attempt("dead", lambda: Estimator(chip, options | {"seed_estimator": 1}).run([(placed, "ZII")]).result()[0].data.evs)

attempt("limit", lambda: Sampler(anywhere, {"max_execution_time": 9}).options.max_execution_time)
attempt("emit", lambda: reprise.emit("keys", {1: 1, "1": 2}))
attempt("objects", lambda: reprise.save("objects", [np.array([1, None])]))
attempt("view", lambda: reprise.save("view", [memoryview(b"a")]))
attempt("mixed", lambda: reprise.save("mixed", [() if n else [] for n in np.random.randint(2, size=50_000)]))
print("map", reprise.map(abs, [-1, -2], shares=1), reprise.now() > 0)
"""


@pytest.fixture(scope="module")
def fifth_release(tmp_path_factory):
    return build(unpack(FIFTH_RELEASE, tmp_path_factory.mktemp("release")))


@pytest.fixture(scope="module")
def sixth_release(tmp_path_factory):
    return build(unpack(SIXTH_RELEASE, tmp_path_factory.mktemp("release")))


@pytest.fixture(scope="module")
def grid(binary, sixth_release, tmp_path_factory):
    """Has been upgraded, and not finalized."""
    grid = Cluster(sixth_release, tmp_path_factory.mktemp("upgraded") / "grid", runners=1)
    grid.binary = binary
    grid.environment["PATH"] = f"{binary.parent}{os.pathsep}{os.environ['PATH']}"
    with grid.killed(*NODES):
        pass
    provider = Provider(grid, "vendor", tmp_path_factory.mktemp("vendor"))
    try:
        provider.await_up()
        yield grid
    finally:
        provider.stop()
        grid.stop()


@pytest.fixture
def command(grid, tmp_path):
    """Returns the lines that a command has printed, and its report."""
    (folder := tmp_path / "work").mkdir()
    shutil.copy(ROOT / "python/tests/vendor.py", folder)

    def command(binary, *arguments, ending=None):
        if ending is not None:
            (folder / "main.py").write_text(PRELUDE + CHANGED + ending)
        environment = grid.environment | {"NOTES": str(tmp_path), "XDG_CACHE_HOME": str(grid.folder)}
        line = [binary, *map(str, arguments), "--json"]
        done = subprocess.run(
            line, cwd=folder, env=environment, input="", capture_output=True, text=True, timeout=3 * PATIENCE_S
        )
        *lines, last = done.stdout.splitlines() or [done.stderr]
        return lines, json.loads(last) | {"stderr": done.stderr}

    return command


def test_what_the_fifth_release_recorded_resumes_reruns_and_continues(grid, binary, fifth_release, command):
    python = "--python", sys.executable
    ending = "crash()\nprint(anywhere.run(routed).result().success)"
    first, report = command(fifth_release, "run", "main.py", *python, ending=ending)
    assert "signal 9" in report["error"], report
    lines, report = command(binary, "run", "--resume", job := report["job"], *python)
    assert (report["state"], lines) == ("succeeded", [*first, "True"]), report
    assert "circuit 'ring' was routed" in report["stderr"]
    assert "max_execution_time is refused only because this job began under an earlier release" in report["stderr"]
    for release in binary, fifth_release:
        _, report = command(release, "rerun", job, *python)
        assert (report["state"], report.get("differs") or None) == ("succeeded", None), report
    _, report = command(binary, "rerun", job, "--continue", *python)
    assert printed(grid.operator, report["job"]) == lines
    assert all(each.borrowed_job for each in grid.operator.job(report["job"]).commands())

    latest, report = command(binary, "run", "main.py", *python, ending="")
    assert [new == old for new, old in zip(latest, first, strict=True)] == [False] * 11 + [True], report


CHANGED_SINCE_THE_SIXTH = """
import dataclasses
from qiskit import QuantumCircuit
from reprise.qiskit import Estimator, Sampler, get_backend

print(*dataclasses.asdict(next(client.jobs())))
try:
    print(Sampler(get_backend(), {"max_execution_time": 9}).options.max_execution_time)
except Exception as error:
    print(error)
twirling = {"enable_measure": True, "num_randomizations": 4, "shots_per_randomization": 50}
estimator = Estimator(get_backend("beta/q0"), {"twirling": twirling, "default_shots": 100, "seed_estimator": 1})
print(estimator.run([(QuantumCircuit(1, name="idle"), "Z")]).result()[0].metadata["target_precision"], flush=True)
crash()
print("done")
"""


def test_what_the_sixth_release_recorded_resumes_and_reruns(binary, sixth_release, command, tmp_path):
    python = "--python", sys.executable
    (tmp_path / "work/main.py").write_text(PRELUDE + CHANGED_SINCE_THE_SIXTH)
    first, report = command(sixth_release, "run", "main.py", *python)
    assert "signal 9" in report["error"], report
    lines, report = command(binary, "run", "--resume", job := report["job"], *python)
    assert (report["state"], lines) == ("succeeded", [*first, "done"]), report
    for release in binary, sixth_release:
        _, report = command(release, "rerun", job, *python)
        assert (report["state"], report.get("differs") or None) == ("succeeded", None), report
    latest, report = command(binary, "run", "main.py", *python)
    assert [new == old for new, old in zip(latest[:-1], first, strict=True)] == [False] * 3, report


PASSES_A_BREAKPOINT = """
import sys, time, types
sys.modules["probe"] = probe = types.ModuleType("probe")
probe.__file__ = "/site-packages/probe.py"
exec(compile("def look():\\n    break" + "point()", probe.__file__, "exec"), vars(probe))
@reprise.step
def stamp(): return probe.look() or time.time()
print(stamp(), flush=True)
crash()
print("done")
"""


def test_the_fifth_release_takes_a_step_that_has_passed_over_a_breakpoint(binary, fifth_release, command, tmp_path):
    python = "--python", sys.executable
    (tmp_path / "work/main.py").write_text(PRELUDE + PASSES_A_BREAKPOINT)
    first, report = command(binary, "run", "main.py", *python)
    assert "signal 9" in report["error"], report
    lines, report = command(fifth_release, "run", "--resume", job := report["job"], *python)
    assert (report["state"], lines) == ("succeeded", [*first, "done"]), report
    lines, report = command(fifth_release, "rerun", job, *python)
    assert (report["state"], report.get("differs") or None, lines) == ("succeeded", None, [*first, "done"]), report
    _, report = command(binary, "rerun", job, "--pdb", *python)  # Only the step's entry says that it has a stop.
    assert "runs again, for the debugger" in report["stderr"], report


def check_that_time_is_kept(grid):
    grid.operator.admin.tune("beta/q1", shot_s=0.001)
    coin, backend = QuantumCircuit(1), runtime.QiskitRuntimeService(client=grid.operator).backend("beta/q1")
    coin.measure_all()
    short = runtime.SamplerV2(backend, {"max_execution_time": 30}).run([coin] * 3, shots=100)
    assert len(short.result(PATIENCE_S)) == 3 and 0.2 < short.usage() < 30
    with pytest.raises(runtime.RuntimeJobMaxTimeoutError):
        runtime.SamplerV2(backend, {"max_execution_time": 0.5}).run([coin], shots=50_000).result(45)


def test_a_jobs_time_is_kept_before_the_switch(grid):
    check_that_time_is_kept(grid)


def finalize(grid):
    """It is refused until the runner, which must be up, has been heard from."""
    eventually(lambda: subprocess.run([grid.binary, "cluster", "finalize"], env=grid.environment).returncode == 0)


def test_a_job_goes_back_to_the_sixth_releases_runner_until_the_switch(grid, binary, sixth_release, command):
    ending = "import time\nif time.time() < reprise.now(): reprise.save('begun', 1), time.sleep(600)"
    _, report = command(binary, "submit", "main.py", "--await-runner", ending=ending)
    job = grid.operator.job(report["job"])
    with Runner(grid, "runner-1", "--cores=2", "--memory=8G"):
        eventually(lambda: job.status().state == "running" and "begun" in job.outputs)
    grid.binary = sixth_release
    with Runner(grid, "runner-1", "--cores=2", "--memory=8G"):
        grid.binary = binary
        job.result(3 * PATIENCE_S)
    assert any(line.startswith("limit raised") for line in printed(grid.operator, job.id))

    with Runner(grid, "runner-1", "--cores=2", "--memory=8G"):
        finalize(grid)
        _, report = command(binary, "submit", "main.py", "--await-runner", ending="")
        assert "limit 9" in printed(grid.operator, report["job"])


def test_a_jobs_time_is_kept_after_it_with_an_agent_of_the_sixth_release(grid, binary, sixth_release):
    with Runner(grid, "runner-1", "--cores=2", "--memory=8G"):
        finalize(grid)
    grid.binary = sixth_release
    with grid.killed("agent-2"):
        pass
    grid.binary = binary
    check_that_time_is_kept(grid)
