"""A job tells of the files that its script read and its record lacks, and keeps or names those left on a runner."""

import sys

import pytest
from cluster import PATIENCE_S, Cluster, Runner, eventually
from script_runs import confirmed, finished, job_of

import reprise


def compiled(name):
    return f"import ctypes; ctypes.CDLL(None).read(ctypes.CDLL(None).open(os.fsencode({name}), 0), bytes(9), 1)"


@pytest.mark.parametrize(
    "reading",
    [
        "open('lev' + 'els.json').read()",
        "open(pathlib.Path(__file__).with_name('lev' + 'els.json'), 'r+').read()",
        "[open('lev' + 'els.json', mode).close() for mode in 'ar']",
        "os.rename('lev' + 'els.json', 'taken'), open('taken').read()",
        "os.chmod('lev' + 'els.json', 0o600), open('lev' + 'els.json').read()",
        "import sqlite3; sqlite3.connect('file:levels.json?mode=ro', uri=True)",
        "os.system('cat levels.json')",
        "import ctypes; ctypes.CDLL(None).read(ctypes.CDLL(None).open(b'levels.json', 0), bytes(9), 1)",
        "os.system('cat lev' + 'els.json')",
        "import subprocess; subprocess.run('cat lev*', shell=True)",
        compiled("'lev' + 'els.json'") + "; client.devices()",
    ],
)
def test_a_file_that_the_record_lacks_is_named_at_once_and_not_recorded(cluster, client, scripts, user, reading):
    (scripts.folder / "levels.json").write_text("a secret")
    source = f"import time\n{reading}\nwhile not (notes / 'go').exists(): time.sleep(0.05)"
    with scripts.start(scripts.write(source)) as host:
        try:
            job = client.job(job_of(host))
            (warning,) = eventually(lambda: job.status().warnings)
        finally:
            (scripts.notes / "go").touch()
        assert '"levels.json"' in warning and "--input" in warning and warning in host.stderr.readline()
        assert finished(host).state == "succeeded"
    assert confirmed(job).warnings == (warning,) and "levels.json" in cluster.cli("status", job.id, "--as", user)
    assert [each.name for each in job.script().files] == ["main.py"]


@pytest.mark.parametrize(
    "reading",
    [
        "open(notes.parent / 'data' / 'run1').read()",
        "os.system(f'cat {notes.parent}/data/run{1}')",
        compiled("f'../data/run{1}'"),
        compiled("next((notes.parent / 'data').iterdir())"),
        "def read(n): " + compiled("f'../data/run{n}'") + "\nimport multiprocessing as m; m.Pool(1).map(read, [1])",
    ],
)
def test_a_data_file_outside_the_folders_is_named_and_a_packages_is_not(client, scripts, tmp_path, reading):
    for name in "data/run1", "src/fits/__init__.py", "src/fits/table", ".tool/settings":
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("1")
    source = "import sys, mimetypes, qiskit; sys.path.append('../src'); import fits; mimetypes.init()\n"
    source += "[open(each).read() for each in ('../src/fits/table', '../.tool/settings', '/etc/passwd')]\n"
    (warning,) = confirmed(client.job(scripts.to_the_end(source + reading)[0].job)).warnings
    assert f'read "{tmp_path}/data/run1", which' in warning


@pytest.mark.parametrize("recorded", [False, True])
def test_a_file_that_a_program_finds_by_itself_is_named_only_to_the_user(client, scripts, recorded):
    for name, text in ("INCAR", "1"), ("unread", "1"), ("solve", "cat INCAR > made; cat made"):
        (scripts.folder / name).write_text(text)
    run = scripts.run("os.system('sh solve')", "--input=solve", *["--input=INCAR"] * recorded)
    warnings = confirmed(client.job(run.job)).warnings
    assert ["may have read files" in each and "INCAR" not in each for each in warnings] == [True] * (not recorded)
    assert ('["INCAR"]' in run.stderr) != recorded


@pytest.mark.known_bug("nothing tells of the file")
def test_so_is_one_in_another_folder(client, scripts):
    (scripts.notes / "INCAR").write_text("1")
    (scripts.folder / "solve").write_text(f"cat {scripts.notes}/INCAR")
    run = scripts.run("os.system('sh solve')", "--input=solve")
    assert run.state == "succeeded", run.stderr
    assert confirmed(client.job(run.job)).warnings, "nothing tells of the file"


def test_another_run_that_copies_the_folder_does_not_pass_for_a_program(client, scripts):
    (scripts.folder / "diary").write_text("1")
    (scripts.folder / "other.py").touch()
    source = "import time\nos.system('true'), (notes / 'began').touch()\n"
    command = scripts.start(scripts.write(source + "while not (notes / 'go').exists(): time.sleep(0.05)"))
    eventually((scripts.notes / "began").exists)
    assert finished(scripts.start("other.py")).state == "succeeded"
    (scripts.notes / "go").touch()
    assert not confirmed(client.job(finished(command).job)).warnings


def test_what_the_user_reads_beside_a_script_is_not_named(client, scripts):
    (scripts.folder / "diary").write_text("1")
    source = "import time\n(notes / 'began').touch()\nwhile not (notes / 'go').exists(): time.sleep(0.05)"
    command = scripts.start(scripts.write(source))
    eventually((scripts.notes / "began").exists)
    (scripts.notes / "go").write_text((scripts.folder / "diary").read_text())
    assert confirmed(client.job(finished(command).job)).warnings == ()


def test_nor_is_what_another_program_only_opens_or_moves_during_a_step(client, scripts):
    (scripts.folder / "old").mkdir()
    for name in "journal", "old/pack":
        (scripts.folder / name).write_text("1")
    source = """
        import time
        @reprise.step
        def wait():
            (notes / "began").touch()
            while not (notes / "go").exists(): time.sleep(0.05)
        wait()
    """
    command = scripts.start(scripts.write(source))
    eventually((scripts.notes / "began").exists)
    (scripts.folder / "journal").open("r+").close()
    (scripts.folder / "old").rename(scripts.folder / "older")
    (scripts.notes / "go").touch()
    assert confirmed(client.job(finished(command).job)).warnings == ()


def test_inputs_modules_and_a_scripts_own_files_are_not_named(client, scripts):
    for name in "given.csv", "stale.csv", "unread.csv", "log.txt", "beside.py", "late.py":
        (scripts.folder / name).write_text("1")
    (scripts.folder / "alias.csv").symlink_to("given.csv")
    source = """
        import beside, multiprocessing
        __import__("la" + "te")
        print("unread.csv", os.stat("unread.csv").st_size, file=open("log.txt", "a"))
        for name in "stale.csv", "new.csv": pathlib.Path(name).write_text("2")
        os.rename("unread.csv", "unread.bak"), pathlib.Path("draft").write_text("2"), os.replace("draft", "unread.bak")
        open("unread.bak").read()
        def read(name): return open(name).read()
        with multiprocessing.Pool(1) as pool: pool.map(read, ["given.csv", "alias.csv", "stale.csv", "new.csv"])
        client.devices(), crash()
    """
    runs = scripts.to_the_end(source, "--input", "given.csv")
    assert confirmed(client.job(runs[0].job)).warnings == ()


def test_a_file_is_named_once_through_a_resume_and_a_cancellation(client, scripts):
    (scripts.folder / "levels.json").write_text("1")
    first = scripts.run("open('levels.json').read(), client.devices(), crash(), crash('again')")
    assert "record lacks" in first.stderr and "record lacks" not in scripts.resume(first.job).stderr
    (job := client.job(first.job)).cancel()
    job.wait(PATIENCE_S)
    assert len(confirmed(job).warnings) == 1


@pytest.fixture(scope="module")
def grid(cluster, tmp_path_factory):
    own = Cluster(cluster.binary, tmp_path_factory.mktemp("keeping") / "grid", runners=1, settings="files_mib = 40\n")
    with Runner(own, "runner-1", "--cores=4", "--memory=16G"):
        yield own
    own.stop()


@pytest.fixture
def submit(grid, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(grid.binary))

    def submit(source, client=grid.operator, **options):
        (tmp_path / "trial.py").write_text("import os, reprise\nfrom pathlib import Path\n" + source)
        return client.submit_script(tmp_path / "trial.py", await_runner=True, **options)

    return submit


LEAVING = """
def write(name, text):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(text)
write("plots/größe 1.txt", "plot"), write("empty", ""), write("store/.zarray", "{}"), write("changed.csv", "new")
write("same.csv", "same"), write("gone", "x"), os.remove("gone"), os.system("echo shell > other.log")
write("both.txt", "both"), reprise.save("both.txt"), write("mine", "later"), reprise.save("mine", [1])
write("env/pyvenv.cfg", ""), write(".env", "A=1"), write("k", "-----BEGIN PRIVATE KEY-----"), write("a\\nb", "")
os.symlink("/etc/passwd", "link"), os.symlink("/usr", "folder"), os.mkfifo("pipe"), os.link("empty", "twin")
open("hollow", "w").truncate(1 << 40)
"""
KEPT = {"plots/größe 1.txt": b"plot", "empty": b"", "twin": b"", "store/.zarray": b"{}", "changed.csv": b"new"}
KEPT |= {"other.log": b"shell\n", "both.txt": b"both", "mine": [1]}


def test_a_runner_keeps_what_a_script_made_and_names_the_rest(submit, tmp_path):
    (tmp_path / "same.csv").write_text("same")
    (tmp_path / "changed.csv").write_text("old")
    (tmp_path / "linked.bin").write_bytes(bytes(33 << 20))
    job = submit(LEAVING, inputs=[tmp_path / each for each in ("same.csv", "changed.csv", "linked.bin")])
    job.result(PATIENCE_S)
    assert dict(job.outputs) == KEPT
    unkept = [".env", "a\\nb", "env", "folder", "hollow", "k", "link", "mine", "pipe"]
    assert [each.split('"')[1] for each in confirmed(job).warnings] == unkept


@pytest.mark.parametrize(
    ("ending", "options"),
    [
        ("1 / 0", {}),
        ("os._exit(3)", {}),
        ("os.abort()", {}),
        ("held = b'x' * (1 << 28); os.system('sleep 60')", {"memory": 99}),
    ],
    ids=["exception", "exit", "crashes", "memory"],
)
def test_a_runner_keeps_the_files_of_a_script_that_fails(submit, ending, options):
    job = submit(f"Path('fit').write_bytes(os.urandom(8)), os.symlink('fit', 'link')\n{ending}", **options)
    assert (job.wait(PATIENCE_S).state, len(job.outputs["fit"]), len(confirmed(job).warnings)) == ("failed", 8, 1)


def stopped_midway(submit, source, stop=reprise.Job.cancel, **options):
    job = submit(f"{source}\nprint('ready', flush=True), os.system('sleep 600')", **options)
    eventually(job.output)
    stop(job)
    return job, job.wait(PATIENCE_S).state


@pytest.mark.parametrize(("stop", "state"), [(reprise.Job.cancel, "cancelled"), (reprise.Job.finish, "failed")])
def test_a_runner_keeps_the_files_of_a_script_whose_job_is_ended_under_it(grid, submit, stop, state):
    job, ended = stopped_midway(submit, LEAVING, stop)
    assert (ended, dict(job.outputs)) == (state, KEPT | {"same.csv": b"same"})
    assert [each.split('"')[1] for each in confirmed(job).warnings][:3] == [".env", "a\\nb", "env"]
    with pytest.raises(reprise.RepriseError):
        dict(reprise.connect(grid.config, user="stranger").job(job.id).outputs)


def test_a_cancelled_scripts_files_beyond_their_owners_limit_are_named(grid, submit):
    source = "Path('large').write_bytes(os.urandom(41 << 20)), [Path(str(n)).write_text(str(n)) for n in range(300)]"
    job, _ = stopped_midway(submit, source, client=reprise.connect(grid.config, user="cancelling"))
    assert set(job.outputs) == set(map(str, range(300))) and job.outputs["299"] == b"299"
    (warning,) = confirmed(job).warnings
    assert '"large"' in warning and "files_mib" in warning


def test_files_beyond_their_owners_limit_are_named_and_the_others_are_kept(grid, submit):
    source = "Path('large').write_bytes(os.urandom(41 << 20)), [Path(str(n)).write_text(str(n)) for n in range(200)]"
    job = submit(source, client=reprise.connect(grid.config, user="limited"))
    job.result(PATIENCE_S)
    (warning,) = confirmed(job).warnings
    assert '"large"' in warning and "files_mib" in warning and set(job.outputs) == set(map(str, range(200)))
    with pytest.raises(reprise.RepriseError):
        dict(reprise.connect(grid.config, user="stranger").job(job.id).outputs)


def test_a_save_beyond_the_limit_raises_at_once(grid, submit):
    source = (
        "try: reprise.save('large', os.urandom(41 << 20))\nexcept reprise.ApiError as e: reprise.set_result(e.code)"
    )
    job = submit(source, client=reprise.connect(grid.config, user="limited"))
    assert (job.result(PATIENCE_S), len(job.script().incarnations)) == ("resource_exhausted", 1)


RESUMED = """
import time
reprise.step(lambda: Path("stepped").write_text("step"))()
with open("log", "a") as log: log.write("once")
if time.time() < reprise.now():
    Path("of the first start").touch(), reprise.save("safe", 1), os.abort()
reprise.save("safe", 1)
"""


def test_kept_files_are_those_of_the_last_start_and_a_rerun_of_the_evidence_makes_them(grid, submit, tmp_path):
    job = submit(RESUMED)
    job.result(PATIENCE_S)
    assert (len(job.script().incarnations), dict(job.outputs)) == (2, {"stepped": b"step", "log": b"once", "safe": 1})
    grid.cli("export", job.id, "--out", tmp_path / "proof")
    report = grid.cli_json("rerun", tmp_path / "proof", "--python", sys.executable, "--outputs", tmp_path / "again")
    assert not report.get("differs") and (tmp_path / "again/log").read_text() == "once"


def test_a_rerun_compares_the_kept_files(grid, submit):
    job = submit("Path('noise').write_bytes(os.urandom(8))")
    job.result(PATIENCE_S)
    assert '"noise"' in grid.cli_json("rerun", job.id, "--python", sys.executable)["differs"]
