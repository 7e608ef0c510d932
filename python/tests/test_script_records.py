"""What the command and Python tell about a script's job."""

import json
import os
import socket
import subprocess
import sys

import pytest
from cluster import ROOT

import reprise

# Its outcomes are certain on a noiseless device. The comment puts the angle past the start of a request.
SCRIPT = """
import os, sys, time, reprise
PROGRAM = "// " + "padding " * 2000 + "\\nqubit q; bit c; rz(%s) q; c = measure q;"
with reprise.connect().session("alpha/q0") as session:
    for angle in sys.argv[1:]:
        batch = session.submit([PROGRAM % angle], shots=10)
        while not batch.done():
            pass
        counts = batch.result()[0].counts
        print("counts", counts)
        reprise.emit("zeros", counts["0"])
        if angle == os.environ.get("DIE_AT"):
            os.kill(os.getpid(), 9)
print("done", file=sys.stderr)
"""


@pytest.fixture
def cli(cluster, tmp_path, noiseless, monkeypatch):
    monkeypatch.setenv("PATH", cluster.environment["PATH"])
    (tmp_path / "scan.py").write_text(SCRIPT)

    def cli(*arguments, status=0, **environment):
        command, environment = [cluster.binary, *map(str, arguments)], cluster.environment | environment
        done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=120)
        assert done.returncode == status, done.stdout + done.stderr
        return done

    return cli


def last_json(done):
    return json.loads(done.stdout.splitlines()[-1])


@pytest.fixture
def run(cluster, cli):
    def run(script, *arguments, **options):
        return cluster.operator.job(
            last_json(cli("run", script, "--json", "--seed=1", "--", *arguments, **options))["job"]
        )

    return run


def test_a_dead_script_reads_interrupted_everywhere_until_it_is_resumed(cluster, cli, run):
    job = run(
        "scan.py", 0.1, 0.2, *["0." + "3" * 600] * 2, status=1, DIE_AT="0.2"
    )  # Lists leave out such long arguments.
    status = job.status()
    assert (status.state, status.state.final, status.script) == ("interrupted", False, "scan.py")
    assert "--resume" in status.waiting_for and "signal 9" in status.waiting_for
    assert last_json(cli("status", job.id, "--json"))["state"] == "interrupted"
    assert last_json(cli("jobs", "--json", "--limit=1"))["jobs"][0]["state"] == "interrupted"
    assert "interrupted: its script was ended by signal 9" in job.why().steps[0].text

    cli("run", "--resume", job.id)
    assert job.status().state == "succeeded"
    printed = cli("logs", job.id, "--output")
    assert (
        (printed.stdout, printed.stderr) == (job.output(), job.output("stderr")) == ("counts {'0': 10}\n" * 4, "done\n")
    )
    script = job.script()
    assert [each.text for each in script.files] == [SCRIPT]
    assert [(each.number, bool(each.interruption), bool(each.python)) for each in script.incarnations] == [
        (1, True, True),
        (2, False, True),
    ]
    assert job.telemetry()["name"].to_pylist() == ["zeros"] * 4
    assert last_json(cli("export", job.id, "--out=zeros.jsonl", "--json"))["rows"] == 4


def test_equal_runs_do_not_differ_even_across_a_crash_and_a_changed_angle_is_named(cli, run):
    first, crashed = run("scan.py", 0.1, 0.3), run("scan.py", 0.1, 0.3, status=1, DIE_AT="0.1")
    cli("run", "--resume", crashed.id)
    same, changed = first.diff(crashed), first.diff(run("scan.py", 0.1, 0.4))
    assert (same.differences, same.settings, same.complete) == ([], [], True) and same.matched >= 10
    assert [(each.name, each.other_value) for each in changed.settings] == [("script args", '"0.1 0.4"')]
    assert [each.detail.split(",")[0] for each in changed.differences] == ["0.3 became 0.4"]


def test_a_mistake_is_found_fixed_and_continued_without_paying_again(cluster, cli, run, tmp_path):
    (tmp_path / "wrong.py").write_text(SCRIPT + 'print(counts["1"])\n')
    job = run("wrong.py", 0.1, 0.2, status=1)
    assert job.status().error == "KeyError: '1'"
    why = job.why()
    assert 'wrong.py", line 15' in why.steps[0].text and why.steps[-1].kind == "result" and why.basis

    again, fixed = job.rerun(), job.rerun(tmp_path / "scan.py")
    assert (again.state, again.error, again.differs, again.output) == ("failed", "KeyError: '1'", None, job.output())
    assert (fixed.state, fixed.result, fixed.commands_matched) == (
        "succeeded",
        {"zeros": 10},
        2,
    ) and "KeyError" in fixed.differs

    longer = "rerun", job.id, "--program=scan.py", "--json"
    stopped = last_json(cli(*longer, "--", 0.1, 0.2, 0.3, status=1))
    assert stopped["state"] == "stopped" and "scan.py:6" in stopped["error"]
    continued = cluster.operator.job(last_json(cli(*longer, "--continue", "--", 0.1, 0.2, 0.3))["job"])
    assert continued.output().count("counts") == 3
    listed = [("rz(0.3)" in each.request["program"], each.borrowed_job) for each in continued.commands()]
    assert listed == [(False, job.id), (False, job.id), (True, None)]
    assert continued.rerun().differs is None


def test_a_rerun_says_where_it_is_not_the_job(cli, run, tmp_path):
    (tmp_path / "moody.py").write_text(
        "import os, reprise\nprint(os.environ['SAY'])\nreprise.set_result(int(os.environ['N']))"
    )
    job = run("moody.py", SAY="yes", N=str(2**60))

    def differs(**environment):
        return last_json(cli("rerun", job.id, "--json", **environment))["differs"]

    assert differs(SAY="yes", N=str(2**60)) == ""
    assert 'is "no\\n", and in the job "yes\\n"' in differs(SAY="no", N=str(2**60))
    assert "its result is not the job's" in differs(SAY="yes", N=str(2**60 + 1))


REACHES_OUT = """
import socket, sys
def attempt(act):
    try:
        act()
        print("did")
    except OSError:
        print("refused")
attempt(lambda: open("own.txt", "w"))
attempt(lambda: open(sys.argv[1], "w"))
attempt(lambda: socket.socket(socket.AF_UNIX).connect(sys.argv[2]))
attempt(lambda: socket.create_connection(("127.0.0.1", int(sys.argv[3]))))
"""


def test_only_a_rerun_runs_a_script_and_anothers_cannot_write_outside_its_folder(
    cluster, cli, run, tmp_path, tmp_path_factory
):
    (tmp_path / "reach.py").write_text(REACHES_OUT)
    outside, service = tmp_path / "outside", str(tmp_path_factory.mktemp("s") / "s")
    with socket.create_server(service, family=socket.AF_UNIX), socket.create_server(("127.0.0.1", 0)) as server:
        job = run("reach.py", outside, service, server.getsockname()[1])
        assert job.output() == "did\n" * 4
        outside.unlink()
        evidence = job.export(tmp_path / "reach.evidence")
        for command in ("verify", evidence), ("replay", job.id), ("why", job.id), ("diff", job.id, job.id):
            assert "printed" in last_json(cli(*command, "--json"))["basis"]["read"]
        with pytest.raises(reprise.ApiError, match="no journal node runs"):
            job.continue_with(source="def main(args): pass")
        cli("rerun", evidence, "--unpack=source")
        assert (tmp_path / "source" / "reach.py").read_text() == REACHES_OUT

        cli("token", "create", "reviewer", "--out=reviewer.json")
        job.share("reviewer")
        assert cli("rerun", job.id, REPRISE_CONFIG="reviewer.json").stdout == "did\n" + "refused\n" * 3
        assert "--no-sandbox" in cli("rerun", job.id, "--continue", status=1, REPRISE_CONFIG="reviewer.json").stderr
        # The same name on another cluster is another person.
        namesake = json.loads(cluster.config_path.read_text()) | {"cluster_key": "A" * 43 + "="}
        (tmp_path / "namesake.json").write_text(json.dumps(namesake))
        offline = "rerun", evidence, "--key", cluster.config.cluster_key, "--python", sys.executable
        for other in "reviewer.json", "namesake.json", "":
            assert cli(*offline, REPRISE_CONFIG=other).stdout == "did\n" + "refused\n" * 3
            assert "--no-sandbox" in cli(*offline, status=1, PATH="", REPRISE_CONFIG=other).stderr
        assert not outside.exists()
        assert cli(*offline, PATH="").stdout == "did\n" * 4
        assert cli(*offline, "--no-sandbox", REPRISE_CONFIG="").stdout == cli("rerun", job.id).stdout == "did\n" * 4


PRIES = """
import os, sys
print([os.path.exists(path) for path in sys.argv[1:3]], os.environ.get("SECRET"))
try:
    print("token" in open(sys.argv[3]).read())
except OSError:
    print(False)
"""


def test_anothers_script_sees_nothing_of_yours_even_if_you_act_for_its_owner(cluster, cli, tmp_path):
    (tmp_path / "pries.py").write_text(PRIES)
    os.mkfifo(tmp_path / "pipe")
    (modules := tmp_path / "modules").mkdir()
    (token := modules / "client.json").write_text(cluster.config_path.read_text())
    cli("token", "create", "stranger", "--out=stranger.json")
    yours = tmp_path / "pipe", tmp_path / "stranger.json", token
    job = last_json(cli("run", "pries.py", "--json", "--", *yours, REPRISE_CONFIG="stranger.json"))["job"]
    environment = {"SECRET": "kept", "PYTHONPATH": str(modules), "REPRISE_CONFIG": str(token)}

    def rerun(*flags):
        return cli("rerun", job, *flags, status=int("--continue" in flags), **environment)

    assert rerun("--no-sandbox").stdout == "[True, True] kept\nTrue\n"
    assert rerun().stdout == rerun("--as=stranger").stdout == "[False, False] None\nFalse\n"
    assert "--no-sandbox" in rerun("--as=stranger", "--continue").stderr


SHARES = """
import multiprocessing, socket, tempfile
socket.gethostbyname("localhost")
with multiprocessing.Lock(), tempfile.TemporaryFile(dir="/tmp") as file:
    print(file.write(b"scratch"))
"""


def test_anothers_script_has_locks_and_temporary_files_as_on_a_runner(cli, tmp_path):
    (tmp_path / "shares.py").write_text(SHARES)
    cli("token", "create", "locker", "--out=locker.json")
    job = last_json(cli("run", "shares.py", "--json", REPRISE_CONFIG="locker.json"))["job"]
    assert cli("rerun", job).stdout == "7\n"

    (linked := tmp_path / "python3").symlink_to(os.path.realpath(sys.executable))
    subprocess.run([linked, "-m", "venv", "--without-pip", "--system-site-packages", tmp_path / "venv"], check=True)
    assert cli("rerun", job, "--python", tmp_path / "venv" / "bin" / "python").stdout == "7\n"


@pytest.mark.parametrize("name", ["format1", "format2", "format3"])
def test_a_record_of_each_format_still_verifies_and_reruns(cli, name):
    """Never make the files again. The script crashed once, and used a module, an input, a pool, a step, the clock."""
    folder = ROOT / "testdata" / "scripts"
    evidence = reprise.Evidence(folder / f"{name}.evidence", key=(folder / f"{name}.pub").read_text().strip())
    evidence.verify()
    rerun = evidence.rerun()
    assert (rerun.state, rerun.differs, rerun.commands_matched) == ("succeeded", None, 4)
    assert rerun.output == (folder / f"{name}.txt").read_text()


def test_a_helper_has_the_format_of_its_job_so_that_an_earlier_release_can_read_it(client):
    manifest = {"format": 2, "main": "a.py", "files": [], "threads": 1}
    job = client.submit(source="def main(args): recv()", args={"script": manifest})
    helper = client._transport.call("StartHelper", {"job": job.id, "map": "main/mapped:.0", "share": 1})["job"]
    assert (
        json.loads(client._transport.call("GetJob", {"job": helper})["job"]["spec"]["argsJson"])["script"]["format"]
        == 2
    )


def test_an_earlier_formats_generator_has_the_hash_that_it_had(scripts):
    run = scripts.run("""
        import random
        from reprise._script import host
        host.FORMAT = 2
        class Noise(random.Random): pass
        print(vars(Noise(4)), vars(Noise()))
    """)
    assert run.lines == ["{'gauss_next': None} {'gauss_next': None}"]


def test_a_reader_outside_a_jobs_project_can_continue_it(cli, tmp_path):
    (tmp_path / "plain.py").write_text("print(1)")
    cli("quota", "set", "inside", "1h", "--members=insider")
    job = last_json(cli("run", "plain.py", "--as=insider", "--readable-by=outsider", "--json"))["job"]
    cli("token", "create", "outsider", "--out=outsider.json")
    continued = cli("rerun", job, "--continue", "--no-sandbox", "--json", REPRISE_CONFIG="outsider.json")
    cli("quota", "remove", "inside")
    assert last_json(continued)["state"] == "succeeded"


def test_a_value_follows_its_own_outcome_and_may_have_any_name(run, tmp_path):
    (tmp_path / "loop.py").write_text(
        "import reprise\n"
        "with reprise.connect().session() as session:\n"
        "    for i in range(8):\n"
        "        session.run('qubit q; bit c; c = measure q;', shots=1000 + i)\n"
        "        reprise.emit(f'shots{i}', i)\n"
        "        reprise.emit('session', i)\n"
    )
    job = run("loop.py")
    assert [str(1000 + i) in job.why(name=f"shots{i}").steps[-1].text for i in range(8)] == [True] * 8
    assert [row["int"] for row in job.telemetry().to_pylist() if row["name"] == "session"] == list(range(8))
    assert job.telemetry("session")["int"].to_pylist() == list(range(8))
    assert job.why(name="session").steps[0].text == job.why(name="shots7").steps[0].text.replace("shots7", "session")


def test_a_slip_inside_a_session_is_corrected_on_the_record(run, tmp_path):
    source = (
        "import reprise\n"
        "with reprise.connect().session() as session:\n"
        "    counts = session.run('qubit q; bit c; c = measure q;', shots=7).counts\n"
        "    reprise.set_result(%s)\n"
    )
    (tmp_path / "slip.py").write_text(source % "counts[1]")
    (tmp_path / "fixed.py").write_text(source % "sum(counts.values())")
    (tmp_path / "worse.py").write_text(source % "1 / 0")
    fixed = run("slip.py", status=1).rerun(tmp_path / "fixed.py")
    assert (fixed.state, fixed.result) == ("succeeded", 7)
    assert "ZeroDivisionError" in run("fixed.py").rerun(tmp_path / "worse.py").error


def test_a_table_has_a_large_results_values_and_an_array_exports_none(cluster, cli):
    client = cluster.operator
    job = client.submit(source="def main(args): return {'energy': -1.5, 'wave': [i / 7 for i in range(60000)]}")
    job.wait()
    assert "-1.5" in cluster.cli("jobs", f"id = {job.id}", "--show", "result.energy")
    array = client.map(source="def main(args): emit('energy', 1)", items=[{}])
    assert "is an array" in cli("export", array.id, "--out", "values.jsonl", status=1).stderr
    assert "is an array" in cli("logs", array.id).stderr


def test_a_slip_that_a_script_got_over_is_corrected_on_the_record(run, tmp_path):
    source = (
        "import contextlib, reprise\n"
        "for shots in 7, 8, 9:\n"
        "    with contextlib.suppress(KeyError), reprise.connect().session() as session:\n"
        "        counts = session.run('qubit q; bit c; c = measure q;', shots=shots).counts\n"
        "        reprise.emit('shots', %s)\n"
    )
    (tmp_path / "slip.py").write_text(source % "counts[1]")
    (tmp_path / "fixed.py").write_text(source % "sum(counts.values())")
    fixed = run("slip.py").rerun(tmp_path / "fixed.py")
    assert (fixed.state, fixed.result) == ("succeeded", {"shots": 9})
    assert run("fixed.py").rerun(tmp_path / "slip.py").state == "succeeded"


def test_a_rerun_has_the_values_of_saved_steps_and_counts_the_long_ones(cli, run, tmp_path):
    (tmp_path / "fit.py").write_text(
        "import reprise\n"
        "@reprise.step\n"
        "def fit(n): reprise.emit('loss', [n] * n)\n"
        "fit(1), reprise.emit('half', 0.5), fit(2), fit(5000)\n"
    )
    job = run("fit.py")
    again = last_json(cli("rerun", job.id, "--json"))
    assert ([each["value"] for each in again["telemetry"]], again["telemetry_omitted"]) == ([[1], 0.5, [2, 2]], 1)
    assert "left out for their size: 1" in cli("rerun", job.id).stderr


@pytest.mark.parametrize(
    ("greed", "flags", "limit"),
    [
        ("held = b'x' * (400 << 20)", ["--memory=200M"], "memory limit of 200 MiB"),
        (
            "open('/dev/shm/held', 'w').writelines(['x' * (1 << 20)] * 400)",
            ["--memory=200M"],
            "memory limit of 200 MiB",
        ),
        (
            "c = __import__('ctypes'); libc = c.CDLL(None); libc.shmat.restype = c.c_void_p; "
            "take = lambda n: c.memset(libc.shmat(libc.shmget(0, n, 0o600), None, 0), 1, n); "
            "[libc.shmdt(c.c_void_p(take(40 << 20))) for _ in range(9)]",
            ["--memory=200M"],
            "memory limit of 200 MiB",
        ),
        ("pass", ["--time=1s"], "time limit of 1s"),
        ("os.system('for n in $(seq 1100); do sleep 600 & done')", [], "limit of 1024 processes"),
    ],
)
def test_a_rerun_of_anothers_script_has_limits(cli, tmp_path, greed, flags, limit):
    (tmp_path / "greedy.py").write_text(f"import os, time\nif not os.getenv('IS_JOB'): {greed}; time.sleep(600)\n")
    job = last_json(cli("run", "greedy.py", "--as=stranger", "--json", IS_JOB="1"))["job"]
    again = last_json(cli("rerun", job, "--json", *flags, status=1))
    assert again["state"] == "stopped" and limit in again["error"]
