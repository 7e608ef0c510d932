"""Mapped steps, and the helpers that take some of them over."""

import subprocess

import pytest
from cluster import PATIENCE_S, eventually
from runner_tools import researcher

import reprise

MAPPING = """
import os, random, sys, time, reprise
with reprise.connect().session("analog") as session:
    session.run({"omega": [0], "duration": 0.1}, shots=1)
offset, sys.here, rng = reprise.step(os.urandom)(4).hex(), os.urandom(4).hex(), random.Random(1)
print("before")
reprise.tag(stage="mapping")

def work(n):
    print("working on", n)
    reprise.emit("n", n)
    reprise.save(f"part-{n}", [n])
    time.sleep(float(sys.argv[1 + n]))
    return n, offset, sys.here, rng.random(), random.random(), bytes(n * 50_000)

done = reprise.map(work, range(len(sys.argv) - 1), shares=2)
assert [each[:2] + (len(each[5]),) for each in done] == [(n, offset, n * 50_000) for n in range(len(done))]
assert len({each[3] for each in done} | {each[4] for each in done}) == 2 * len(done)
assert rng.random() == random.Random(1).random()
reprise.set_result([each[2] == sys.here for each in done])
"""


def helper_of(grid, job):
    found = eventually(lambda: [each for each in grid.operator.jobs() if each.name == f"helper of job {job.id}"])
    return grid.operator.job(found[0].id)


def test_mapped_steps_run_in_helpers_and_the_script_does_what_they_leave(grid, submit, monkeypatch):
    monkeypatch.setenv("PATH", grid.environment["PATH"])
    job = submit(MAPPING, 0, 12, 0, 2, client=researcher(grid, "mapper"))
    helper = helper_of(grid, job)
    eventually(lambda: "working on 3" in helper.output())
    helper.cancel()
    *first, last = job.result(PATIENCE_S)
    assert (first, last) == ([True, True, False], helper.wait().state == "cancelled")
    assert job.output().splitlines() == ["before", *(f"working on {n}" for n in range(4))]
    assert dict(job.outputs) == {f"part-{n}": [n] for n in range(4)}
    assert len(job.telemetry("n")) == 4
    assert (job.status().tags, helper.status().tags) == ({"stage": "mapping"}, {})
    assert (len(list(job.commands())), list(helper.commands())) == (1, [])
    rerun = job.rerun()
    assert (rerun.output, rerun.result) == (job.output(), [False] * 4)


def test_a_map_needs_no_free_runner_and_its_steps_use_no_device(grid, submit):
    job = submit(MAPPING, 0.5, 0, cores=4)
    assert job.result(PATIENCE_S) == [True, True]
    assert helper_of(grid, job).wait(PATIENCE_S).state in ("cancelled", "succeeded")
    with pytest.raises(reprise.JobFailed, match="cannot use devices"):
        submit("import reprise\nreprise.map(lambda _: reprise.connect().session(), [1, 2])").result(PATIENCE_S)


LOCAL = """
import os, sys, time, reprise
SCALE = int(os.environ.get("SCALE", 1))
while sys.argv[1] == "hangs" and SCALE == 1:
    time.sleep(600)

def scaled(n):
    print("on a runner" if SCALE == 1 else "here")
    while SCALE > 1 and not os.path.exists("go"):
        time.sleep(0.05)
    return n * SCALE

print(reprise.map(scaled, [1, 2, 3, 4], shares=2, anywhere=True))
"""


@pytest.mark.parametrize("there", ["differs", "hangs"])
def test_a_map_gives_the_scripts_own_results_whatever_its_helpers_lack(grid, runner, tmp_path, there):
    (tmp_path / f"{there}.py").write_text(LOCAL)
    command, environment = [grid.binary, "run", f"{there}.py", "--", there], grid.environment | {"SCALE": "10"}
    with subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True) as script:
        try:
            (job,) = eventually(lambda: [each for each in grid.operator.jobs() if each.name == there])
            helper = helper_of(grid, job)
            eventually(lambda: helper.script().incarnations if there == "hangs" else "on a runner" in helper.output())
            (tmp_path / "go").touch()
            assert script.communicate(timeout=PATIENCE_S)[0].splitlines() == ["here"] * 4 + ["[10, 20, 30, 40]"]
        finally:
            script.kill()


AWAITED = """
import os, time, reprise

def work(n):
    print("working on", n)
    while not os.path.exists("go"):
        time.sleep(0.05)
    return n

print(reprise.map(work, [0, 1], shares=2, anywhere=True))
"""


def test_a_script_stops_waiting_for_a_helper_that_is_cancelled(grid, runner, tmp_path):
    (tmp_path / "awaited.py").write_text(AWAITED)
    command = [grid.binary, "run", "awaited.py"]
    with subprocess.Popen(command, cwd=tmp_path, env=grid.environment, stdout=subprocess.PIPE, text=True) as script:
        try:
            (job,) = eventually(lambda: [each for each in grid.operator.jobs() if each.name == "awaited"])
            helper = helper_of(grid, job)
            eventually(lambda: "working on 1" in helper.output())
            (tmp_path / "go").touch()  # The helper's folder never gets one.
            with pytest.raises(subprocess.TimeoutExpired):
                script.wait(1)
            helper.cancel()
            assert script.communicate(timeout=PATIENCE_S)[0].splitlines() == ["working on 0", "working on 1", "[0, 1]"]
        finally:
            script.kill()


# The script's first call waits until the helper has ended. Only compiled code reads the file.
UNSEEN = """
import ctypes, os, sys, time, reprise
with open("scale", "w") as file:
    file.write(os.urandom(8).hex() if sys.argv[1] == "differs" else "the same")
sys.here = os.urandom(8).hex()

def work(n):
    libc, text = ctypes.CDLL(None), ctypes.create_string_buffer(20)
    libc.read(libc.open(b"scale", 0), text, 20)
    reprise.set_result(n)
    reprise.save("last", {n: (n,)})
    while n == 0 and libc.access(b"GO", 0):
        time.sleep(0.05)
    return text.value.decode(), sys.here

found = reprise.map(work, range(2), shares=2)
print([text == open("scale").read() for text, _ in found], [here == sys.here for _, here in found])
"""


@pytest.mark.parametrize("scale", ["is the same", "differs"])
def test_a_helpers_call_counts_in_full_and_only_if_it_had_the_scripts_files(grid, submit, tmp_path, scale):
    shown = grid.folder.parent / f"go {scale}"
    job = submit(UNSEEN.replace("GO", str(shown)), scale)
    helper_of(grid, job).wait(PATIENCE_S)
    shown.touch()
    assert (job.result(PATIENCE_S), dict(job.outputs)["last"]) == (1, {1: (1,)})
    assert job.output().splitlines()[0] == f"[True, True] [True, {scale == 'differs'}]"


SCRATCHING = """
import ctypes, glob, time, reprise

def part(n):
    libc = ctypes.CDLL(None)
    while n == 0 and libc.access(b"GO", 0):
        time.sleep(0.05)
    libc.close(libc.creat(b"/tmp/part-%d" % n, 0o600))

reprise.map(part, range(2), shares=2)
reprise.set_result(sorted(glob.glob("/tmp/part-*")))
"""


def test_a_helpers_call_that_leaves_scratch_files_runs_again(grid, submit):
    shown = grid.folder.parent / "go scratch"
    job = submit(SCRATCHING.replace("GO", str(shown)))
    helper_of(grid, job).wait(PATIENCE_S)
    shown.touch()
    assert job.result(PATIENCE_S) == ["/tmp/part-0", "/tmp/part-1"]


def test_a_map_outside_a_sandbox_gets_no_helpers_unasked(grid, runner, tmp_path):
    (tmp_path / "alone.py").write_text("import reprise\nprint(reprise.map(abs, [-1, -2]))")
    done = subprocess.run([grid.binary, "run", "alone.py"], cwd=tmp_path, env=grid.environment, capture_output=True)
    assert done.stdout == b"[1, 2]\n" and b"gets no helpers, as compiled code" in done.stderr
    job = done.stderr.split(b"--resume ")[1].split(b"`")[0]
    again = subprocess.run([grid.binary, "rerun", job], cwd=tmp_path, env=grid.environment, capture_output=True)
    assert again.stdout == done.stdout and b"helpers" not in again.stderr


PRINTING = """
import ctypes, os, sys, time, reprise
sys.here = os.urandom(4)

def part(n):
    while n == 0 and ctypes.CDLL(None).access(b"GO", 0):
        time.sleep(0.05)
    for _ in range(n * 500):
        print("x" * 50_000)
    return sys.here

reprise.set_result(reprise.map(part, range(2), shares=2)[1] == sys.here)
"""


@pytest.mark.parametrize(("memory", "is_own"), [(90, True), (200, False)])
def test_a_helpers_lines_are_held_only_if_they_fit_in_the_scripts_memory(grid, submit, memory, is_own):
    shown = grid.folder.parent / f"go {memory}"
    job = submit(PRINTING.replace("GO", str(shown)), memory=memory)
    assert helper_of(grid, job).wait(PATIENCE_S).state == "succeeded"
    shown.touch()
    assert job.result(PATIENCE_S) == is_own
