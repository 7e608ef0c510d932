"""Scripts that are submitted to runners."""

import json
import os
import shutil
import subprocess
import sys
import venv

import pytest
from cluster import PATIENCE_S, eventually
from runner_tools import another_runner, processes_with, researcher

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
