"""Scripts that are submitted to runners."""

import json
import os
import shutil
import subprocess
import sys
import venv
from contextlib import suppress

import psutil
import pytest
from cluster import PATIENCE_S, Cluster, Runner, eventually

import reprise

STRAY = """
import os, sys, time
if os.fork() == 0:
    os.setsid()
    if os.fork() == 0:
        print("stray", flush=True)
        time.sleep(600)
    os._exit(0)
time.sleep(600)
"""

WRITING = """
import time
for name in ("here", "/tmp/there", "/dev/shm/too"):
    with open(name, "wb") as file:
        file.writelines(bytes(1 << 20) for _ in range(50))
time.sleep(5)
"""

HIDING = """
import ctypes, os, threading, time
def hold():
    time.sleep(0.5)
    held = b"x" * (200 << 20)
    time.sleep(30)
    os._exit(0)
if os.fork() == 0:
    threading.Thread(target=hold).start()
    ctypes.CDLL(None).pthread_exit(None)
os.wait()
"""

UNMAPPED = """
import ctypes, os, time
os.posix_fallocate(ctypes.CDLL(None).memfd_create(b"x", 0), 0, 200 << 20)
time.sleep(30)
"""

DETACHED = """
import ctypes, time
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
for _ in range(20):
    ctypes.memset(at := libc.shmat(libc.shmget(0, 10 << 20, 0o600), None, 0), 1, 10 << 20)
    libc.shmdt(ctypes.c_void_p(at))
time.sleep(30)
"""

PIPING = """
import fcntl, os, time
for _ in range(40):
    fcntl.fcntl(end := os.pipe()[1], fcntl.F_SETPIPE_SZ, 1 << 20)
    os.write(end, bytes(1 << 20))
time.sleep(30)
"""

SENDING = """
import socket, time
for end, _ in (pairs := [socket.socketpair() for _ in range(400)]):
    end.send(bytes(1 << 20), socket.MSG_DONTWAIT)
time.sleep(30)
"""

# It takes 47 MiB.
NEARLY_FULL = """
import reprise, time
session = reprise.connect().session("analog")
held = b"x" * ((47 << 20) - 1024 * int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]))
"""

EMITTING = """
for _ in range(4000):
    reprise.emit("text", "x" * 2000)
time.sleep(5)
"""

MEASURING = """
for _ in range(22):
    session.submit([reprise.Command({"omega": [0], "duration": 0.1}, shots=1, label="x" * 500_000)]).result()
time.sleep(5)
"""

ASKING = """
import os, socket, time
host = socket.socket(socket.AF_UNIX)
host.connect(os.environ["REPRISE_SCRIPT_SOCKET"])
host.sendall((200 << 20).to_bytes(4))
time.sleep(5)
"""

LEAVING = """
import os, reprise
session = reprise.connect().session("analog")
session.submit([{"omega": [0], "duration": 0.1}] * 5000, shots=1000)
os._exit(0)
"""

COUNTING = """
import reprise, sys
with reprise.connect().session("analog") as session:
    for i in range(int(sys.argv[1])):
        session.run({"omega": [0], "duration": 0.1}, shots=1)
        print(i)
        reprise.sleep(0.1)
"""

# It continues the loop of COUNTING.
HELD_BEFORE_THE_END = """
        import os, time
        while i == 45 and not os.path.exists(sys.argv[2]):
            time.sleep(0.05)
"""


@pytest.fixture(scope="module")
def grid(cluster, tmp_path_factory):
    own = Cluster(cluster.binary, tmp_path_factory.mktemp("runners") / "grid", runners=1)
    yield own
    own.stop()


@pytest.fixture(scope="module")
def runner(grid):
    # The cluster's folder lies in one that scripts may read.
    with Runner(grid, "runner-1", "--cores=4", "--memory=16G", PYTHONPATH=str(grid.folder.parent)) as started:
        yield started


@pytest.fixture
def submit(grid, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(grid.binary))

    def submit(source, *args, client=grid.operator, **options):
        (tmp_path / "trial.py").write_text(source)
        return client.submit_script(tmp_path / "trial.py", args, **{"await_runner": True} | options)

    return submit


def another_runner(grid, *flags, **environment):
    name = grid.cli("cluster", "add-runner", "--dir", grid.folder).split()[1].rstrip(".")
    (started,) = [each for each in processes_with(str(grid.folder / "reprise.toml")) if name in each.cmdline()]
    started.terminate()
    eventually(lambda: not started.is_running() or started.status() == "zombie")
    return Runner(grid, name, *flags, **environment)


def researcher(grid, name):
    return reprise.connect(grid.config, user=name)


def processes_with(argument):
    found = []
    psutil.process_iter.cache_clear()  # It would give an ended process for a new one with its id.
    for each in psutil.process_iter():
        with suppress(psutil.Error):
            found += [each] * (argument in each.cmdline())
    return found


def test_a_script_gets_its_modules_inputs_and_arguments_and_replays(grid, submit, tmp_path):
    (tmp_path / "helper.py").write_text("TWO = 2")
    (tmp_path / "large, é.bin").write_bytes(os.urandom(1_500_000))
    (tmp_path / "empty").touch()
    source = COUNTING + "import helper, os\nreprise.set_result([helper.TWO, *map(os.path.getsize, sys.argv[2:])])"
    names = ["large, é.bin", "empty"]
    job, again = (submit(source, 2, *names, inputs=[tmp_path / each for each in names], request_id="r") for _ in "ab")
    assert (job.id, job.result(PATIENCE_S), job.output()) == (again.id, [2, 1_500_000, 0], "0\n1\n")
    assert grid.cli("rerun", job.id).startswith("0\n1\n")
    assert not grid.cli_json("replay")["divergences"]


def test_a_script_sees_no_keys_and_has_authority_over_its_own_job_alone(grid, submit, tmp_path):
    other = submit("import os, time\nprint(os.path.abspath(__file__))\ntime.sleep(600)")
    (tmp_path / "private").touch()
    paths = [
        eventually(other.output).strip(),
        grid.config_path,
        grid.folder / "credentials/ca.key",
        tmp_path / "private",
    ]
    assert all(map(os.path.exists, paths))
    source = f"""
import os, socket, sys, reprise
assert not any(map(os.path.exists, sys.argv[1:])) and "REPRISE_CONFIG" not in os.environ
assert not [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]
client = reprise.connect()
assert client.devices()
for method, request in [
    ("GetJob", dict(job={other.id})), ("Cancel", dict(job={other.id})), ("Logs", dict(job={other.id})),
    ("Logs", {{}}), ("Send", dict(session="s", messages=[dict(job={other.id}, seq=1, payload=dict(json='1'))])),
    ("ListJobs", {{}}), ("CreateToken", dict(user="x")), ("Submit", dict(source="def main(args): pass")),
]:
    try:
        client._transport.call(method, request)
    except reprise.ApiError as error:
        print(error.code)
"""
    job = submit(source, *paths)
    job.result(PATIENCE_S)
    other.cancel()
    assert job.output() == "permission_denied\n" * 8


@pytest.mark.parametrize(
    ("source", "options", "error"),
    [
        ("import os, time\nos.fork()\nheld = b'x' * (80 << 20)\ntime.sleep(600)", {"memory": 150}, "memory limit"),
        pytest.param(LEAVING, {"time": 3}, "time limit of 3s", id="leaving"),
        pytest.param("#" * (1 << 20), {"memory": 1}, "memory limit of 1 MiB", id="large"),
        (WRITING, {"memory": 150}, "memory limit"),
        pytest.param(HIDING, {"memory": 150}, "memory limit", id="hiding"),
        pytest.param(UNMAPPED, {"memory": 150}, "memory limit", id="unmapped"),
        pytest.param(DETACHED, {"memory": 150}, "memory limit", id="detached"),
        pytest.param(PIPING, {"memory": 55}, "memory limit", id="piping"),
        pytest.param(SENDING, {"memory": 55}, "memory limit", id="sending"),
        pytest.param(NEARLY_FULL + EMITTING, {"memory": 55}, "memory limit", id="emitting"),
        pytest.param(NEARLY_FULL + MEASURING, {"memory": 55}, "memory limit", id="measuring"),
        (ASKING, {"memory": 150}, "memory limit"),
        ("import os\nos.posix_fallocate(os.open('x', os.O_CREAT | 1), 0, 200 << 20)", {"memory": 150}, "No space"),
        ("import time\ntime.sleep(600)", {"time": 1}, "time limit of 1s"),
        ("import os\nos.kill(os.getpid(), 9)", {}, "5 times in a row"),
        ("import os, reprise\nx = os.urandom(8)\nreprise.step(lambda: x)()\nos.kill(os.getpid(), 9)", {}, "5 times in"),
        ("raise ValueError('no')", {}, "ValueError: no"),
        ("raise SystemExit(139)", {}, "exited with status 139"),
        ("import os\nos._exit(137)", {}, "exited with status 137"),
    ],
)
def test_a_script_that_cannot_finish_fails_and_says_why(submit, source, options, error):
    status = submit(source, **options).wait(PATIENCE_S)
    assert status.state == "failed" and error in status.error


def test_empty_pipes_and_sockets_take_none_of_a_scripts_memory(submit):
    source = "import os, socket, time\nheld = [(os.pipe(), socket.socketpair()) for _ in range(240)]\ntime.sleep(1)"
    assert submit(source, memory=55).wait(PATIENCE_S).state == "succeeded"


@pytest.mark.parametrize("needs", [{"cores": 9999}, {"memory": "99T"}, {"env": "misspelt"}])
def test_a_script_that_no_runner_could_take_is_refused_at_once(submit, needs):
    submit("").result(PATIENCE_S)
    with pytest.raises(reprise.RepriseError, match="the cluster lacks a runner that"):
        submit("", await_runner=False, **needs)


def test_a_script_sees_nothing_that_lies_beside_its_python_or_that_its_runner_was_left(grid, submit, tmp_path):
    project = tmp_path / "project"
    venv.create(project, symlinks=True)
    (project / "token.json").touch()
    careless = tmp_path / "careless"
    careless.write_text(f'#!/bin/sh\nexec "{grid.binary}" "$@" 9<"{project}/token.json"')
    careless.chmod(0o700)
    source = "import os, reprise, sys\nreprise.set_result(list(map(os.path.lexists, sys.argv[1:])))"
    with pytest.MonkeyPatch.context() as patch, another_runner(grid, f"--env=own={project}/bin/python3") as own:
        own.stop()
        patch.setattr(grid, "binary", careless)
        own.start()
        job = submit(source, project / "pyvenv.cfg", project / "token.json", "/proc/self/fd/9", env="own")
        assert job.result(PATIENCE_S) == [True, False, False]


def test_a_scripts_sessions_are_not_its_owners(grid, submit):
    source = """
import reprise, time
from reprise._script.host import JOB
reprise.connect()._transport.call("Send", dict(session="s", messages=[dict(job=JOB, seq=1, payload=dict(json="771"))]))
print("sent")
time.sleep(600)
"""
    job = submit(source)
    eventually(job.output)

    def senders():
        lines = grid.cli("logs", job.id, "--json", "--kind=delivery").splitlines()
        return {each["sender"] for line in lines if (each := json.loads(line)["record"])["kind"] == "client"}

    message = {"job": job.id, "seq": 1, "payload": {"json": "772"}}
    grid.operator._transport.call("Send", {"session": "s", "messages": [message]})
    eventually(lambda: len(senders()) == 4)  # those two, the upload and the runner
    job.cancel()


def cancel_with_its_stray(job, mark):
    eventually(job.output)
    assert len(processes_with(mark)) >= 2
    job.cancel()
    eventually(lambda: not processes_with(mark))


def test_cancelling_ends_a_process_that_has_left_its_group(submit, tmp_path):
    cancel_with_its_stray(submit(STRAY, tmp_path), str(tmp_path))


def test_a_runner_without_a_sandbox_takes_only_its_owners_scripts(grid, submit, tmp_path):
    others = submit("", env="bare", client=researcher(grid, "bob"))
    eventually(lambda: 'environment "bare"' in others.status().waiting_for)
    for program in ("rm", "grep"):
        (tmp_path / program).symlink_to(shutil.which(program))
    with another_runner(grid, "--owner=ada", f"--env=bare={sys.executable}", PATH=str(tmp_path)) as bare:
        cancel_with_its_stray(submit(STRAY, tmp_path, env="bare", client=researcher(grid, "ada")), str(tmp_path))
        (large := tmp_path / "large").write_bytes(bytes(40 << 20))
        updater = "open('large', 'r+').write('1')"
        (trained := submit(updater, env="bare", inputs=[large], client=researcher(grid, "ada"))).result(PATIENCE_S)
        assert trained.outputs["large"][:1] == b"1"
        assert others.status().state == "starting" and "sandbox" in others.status().waiting_for
        assert "environments: bare; no sandbox, so only for ada" in grid.cli("cluster")
        orphan = submit(STRAY, tmp_path, env="bare", client=researcher(grid, "ada"))
        eventually(orphan.output)
        bare.process.kill()
        eventually(lambda: not processes_with(str(tmp_path)))
    orphan.cancel()
    others.cancel()


def test_a_runner_that_is_removed_hands_its_script_to_another(grid, submit, tmp_path):
    flag, go = f"--env=pair={sys.executable}", tmp_path / "go"
    with another_runner(grid, flag, PYTHONPATH=str(tmp_path)) as first:
        job = submit(COUNTING + HELD_BEFORE_THE_END, 50, go, env="pair")
        eventually(job.output)
        grid.cli("cluster", "remove", first.name, "--dir", grid.folder)
        eventually(lambda: (status := job.status()).state == "interrupted" and "a runner" in status.waiting_for)
        go.touch()
        with another_runner(grid, flag, PYTHONPATH=str(tmp_path)):
            job.result(PATIENCE_S)
    assert job.output().split() == [str(i) for i in range(50)]


def test_inputs_keep_their_times(submit, tmp_path):
    (tmp_path / "scans").mkdir()
    (tmp_path / "scans/may").touch()
    for name, at in ("scans/may", 5), ("scans", 6):
        os.utime(tmp_path / name, (at, at))
    source = "import os, reprise; reprise.set_result([*map(os.path.getmtime, ['scans/may', 'scans'])])"
    assert submit(source, inputs=[tmp_path / "scans"]).result(PATIENCE_S) == [5, 6]


def test_a_takeover_has_only_the_recorded_files(grid, submit, tmp_path):
    (tmp_path / "yesterday").touch()
    source = "import os, time; print(*os.listdir()); os.getenv('HERE') or time.sleep(999)"
    eventually((job := submit(source)).output)
    command = [grid.binary, "run", "--python", sys.executable, "--resume", str(job.id)]
    environment = grid.environment | {"HERE": "1", "XDG_CACHE_HOME": str(grid.folder)}
    said = subprocess.check_output(command, cwd=tmp_path, env=environment, timeout=PATIENCE_S, text=True)
    assert said.splitlines()[0] == "trial.py"


def test_an_input_takes_none_of_a_scripts_memory(submit, tmp_path):
    with (tmp_path / "large").open("wb") as large:
        large.truncate(150 << 20)
    source = "import reprise\nreprise.save('copy', __import__('pathlib').Path('large'))"
    job = submit(source, inputs=[tmp_path / "large"], memory=100)
    job.result(PATIENCE_S)
    assert job.outputs.files["copy"].sha256 == job.script().files[1].sha256


def test_a_mapped_input_takes_none_of_a_scripts_memory(submit, tmp_path):
    (tmp_path / "large").write_bytes(b"x" * (150 << 20))
    source = "import mmap, os, time\nheld = mmap.mmap(os.open('large', 0), 0, prot=1)\nheld.find(b'y'), time.sleep(0.5)"
    submit(source, inputs=[tmp_path / "large"], memory=100).result(PATIENCE_S)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_what_a_script_only_left_on_its_runner_is_not_shared(grid, submit, tmp_path, is_cancelled):
    source = "import reprise, time\nopen('a.cfg', 'w').write('secret'), reprise.save('fit', b'1'), print('saved')\n"
    job = submit(source + "time.sleep(600)" * is_cancelled, client=researcher(grid, "ada"), readable_by=["li"])
    if is_cancelled:
        eventually(job.output)
        job.cancel()
    job.wait(PATIENCE_S)
    assert job.outputs["a.cfg"] == grid.operator.job(job.id).outputs["a.cfg"] == b"secret"
    shared = researcher(grid, "li").job(job.id).outputs
    assert shared["fit"] == b"1"
    with pytest.raises(reprise.ApiError, match="only its owner"):
        shared["a.cfg"]
    fetch = [grid.binary, "files", str(job.id), "--as", "li", "--out", tmp_path / "out"]
    assert subprocess.run(fetch, env=grid.environment, check=False).returncode == 1
    assert [each.name for each in (tmp_path / "out").iterdir()] == ["fit"]


@pytest.mark.known_bug("the file is listed")
def test_nor_are_the_names_of_those_files(grid, submit):
    job = submit("open('a.cfg', 'w').write('secret')", client=researcher(grid, "ada"), readable_by=["li"])
    job.result(PATIENCE_S)
    assert "a.cfg" not in researcher(grid, "li").job(job.id).outputs, "the file is listed"


def test_a_script_is_shared_as_it_is_submitted(submit):
    status = submit("", shared_with=["noor"], readable_by=["ada", "li"], group="fits", on_fault="abort").wait(
        PATIENCE_S
    )
    assert (status.shared_with, status.readable_by) == (("noor",), ("ada", "li"))


def test_a_script_gets_no_more_processor_time_than_its_cores(submit):
    source = """
import os, time, reprise
began = time.monotonic()
for _ in range(4):
    if os.fork() == 0:
        while time.process_time() < 1:
            pass
        os._exit(0)
for _ in range(4):
    os.wait()
reprise.set_result(time.monotonic() - began)
"""
    assert submit(source).result(PATIENCE_S) > 2.4  # It may save up one second, and overshoot by one look.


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


def test_an_item_of_any_length_reaches_its_script(grid, submit, tmp_path):
    (tmp_path / "count.py").write_text("import reprise, sys\nreprise.set_result(sys.argv[-1].split('=')[-1])")
    texts = ["x q[0]; é\n" * 20_000, "a\0b"]
    array = grid.operator.map(tmp_path / "count.py", [{"circuit": text} for text in texts], await_runner=True)
    assert array.results(timeout=PATIENCE_S) == texts


@pytest.mark.parametrize(("verb", "name"), [("run", "a.py"), ("submit", "a.py"), ("submit", "a")])
def test_a_notebook_under_another_name_is_refused(grid, tmp_path, verb, name):
    (tmp_path / name).write_text(json.dumps({"cells": [], "metadata": {}, "nbformat": 4}))
    done = subprocess.run([grid.binary, verb, name], cwd=tmp_path, env=grid.environment, capture_output=True)
    assert (done.returncode, done.stdout) == (1, b"") and b"ends in .ipynb" in done.stderr


POINT = """
import argparse, pathlib, reprise
parser = argparse.ArgumentParser()
parser.add_argument("file")
parser.add_argument("--max-x", type=float)
given = parser.parse_args()
reprise.save("note", "mine")
reprise.set_result(float(pathlib.Path(given.file).read_text()) / given.max_x)
"""


def test_scripts_run_as_arrays_dependents_and_schedules(grid, submit, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", grid.environment["PATH"])
    (point := tmp_path / "point.py").write_text(POINT)
    (data := tmp_path / "data").write_text("6")
    with researcher(grid, "planner") as client:
        sweep = client.map(point, [{"max_x": x} for x in (-2, 0, "inf")], ["data"], inputs=[data])
        fit = submit(
            "import reprise\nreprise.set_result(reprise.results())", client=client, after=sweep, after_any=True
        )
        assert fit.result(PATIENCE_S) == fit.rerun().result == [-3, None, 0]
        assert grid.cli_json("verify", fit.export(tmp_path / "fit.evidence"))["earlier_jobs"] == 2
        first = client.job(sweep.runs()[0].id)
        assert (first.source(), first.outputs["note"], sweep.runs()[0].args["max_x"]) == (POINT, "mine", -2)

        again = sweep.retry_failed()
        assert again.results(PATIENCE_S, check=False) == [-3, None, 0]
        assert (again.runs()[1].parent, "ZeroDivisionError" in again.runs()[1].error) == (again.id, True)

        often = client.schedule(point, ["data", "--max-x=3"], inputs=[data], cron="* * * * * *", tz="UTC")
        assert eventually(lambda: client.runs(f"parent = {often.id}", state="succeeded"))[0].result == 2
        often.cancel()
        eventually(lambda: not list(client.jobs(live_only=True)))


SWITCHES = """
import argparse, reprise
parser = argparse.ArgumentParser()
parser.add_argument("--mitigate", action=argparse.BooleanOptionalAction, default=True)
parser.add_argument("--fast", action="store_true")
parser.add_argument("--no-cache", action="store_false", dest="cache")
parser.add_argument("--always", action="store_true", default=True)
parser.add_argument("--w", type=float, nargs="*")
given = parser.parse_known_args()[0]
reprise.set_result([given.mitigate, given.fast, given.cache, given.w])
"""


def test_an_item_turns_a_switch_off_however_it_is_declared_or_else_fails(grid, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", grid.environment["PATH"])
    (script := tmp_path / "switches.py").write_text(SWITCHES)
    on = {"mitigate": True, "fast": True, "no_cache": True, "w": None}
    off = {"mitigate": False, "fast": False, "no_cache": False, "w": [-1e-05, 2]}
    with researcher(grid, "switcher") as client:
        sweep = client.map(script, [on, off, {"always": False}])
        expected = [[True, True, False, None], [False, False, True, [-1e-05, 2]], None]
        assert sweep.results(PATIENCE_S, check=False) == expected
        assert [run.args for run in sweep.runs()[:2]] == [on, off]


TWO_PARSERS = """
import argparse, reprise
parser = argparse.ArgumentParser()
parser.add_argument("--readout", action="store_true")
parser.add_argument("--readout-correction", action=argparse.BooleanOptionalAction, default=True)
parser.add_argument("--noise", action="store_true")
given, rest = parser.parse_known_args()
reprise.set_result([given.readout_correction, rest, parser.parse_known_intermixed_args()[1]])
"""


def test_an_items_false_touches_no_other_option_or_word(grid, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", grid.environment["PATH"])
    (script := tmp_path / "parsers.py").write_text(TWO_PARSERS)
    with researcher(grid, "parser") as client:
        sweep = client.map(script, [{"readout": False}, {"no_noise": True}])
        assert sweep.results(PATIENCE_S) == [[True, [], []], [True, ["--no-noise"], ["--no-noise"]]]


def test_a_script_with_large_results_is_continued(grid, submit, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with researcher(grid, "gatherer") as client:
        sweep = client.map(source="def main(args): return 'x' * 50000", items=[{}] * 25)
        fit = submit("import reprise\nreprise.set_result(len(reprise.results()))", client=client, after=sweep)
        assert fit.result(PATIENCE_S) == 25
    again = grid.cli_json("rerun", fit.id, "--continue", "--no-sandbox", "--python", sys.executable)
    assert again["result"] == 25
