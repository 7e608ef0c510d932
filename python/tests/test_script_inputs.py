"""A script's record has the modules and the inputs that it really used."""

import json
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from script_runs import finished


def test_a_module_is_recorded_however_it_is_imported(scripts, elsewhere):
    (scripts.folder / "src").mkdir()
    (scripts.folder / "src/ising.py").write_text("energy = 7")
    first = scripts.run("""
        import sys
        sys.path.append(os.path.dirname(__file__) + "/src")
        print(__import__("isi" + "ng").energy)
        client.devices(), crash()
    """)
    assert scripts.resume(first.job, folder=elsewhere).lines == ["7"]
    (scripts.folder / "main.py").write_text((scripts.folder / "main.py").read_text().replace("crash()", "crash(2)"))
    second = finished(scripts.start("main.py"))
    (scripts.folder / "src/ising.py").write_text("energy = 88")
    assert scripts.resume(second.job).lines == ["7"]


def test_a_resume_sees_only_the_recorded_inputs(scripts):
    (data := scripts.folder / "data").mkdir()
    (data / "solver").write_text("#!/bin/sh\necho 1")
    (data / "solver").chmod(0o755)
    source = "import sys; print(os.listdir('data')); os.spawnl(os.P_WAIT, sys.argv[1], 'solver'); crash()"
    first = scripts.run(source, "--input", "data", "--", data / "solver")
    (data / "later").touch()
    assert first.lines == scripts.resume(first.job).lines == ["['solver']", "1"]


def test_an_input_that_another_program_changes_interrupts_the_job(scripts):
    for name in "own", "other":
        (scripts.folder / name).write_text("1")
    source = f"""
        import subprocess
        pathlib.Path("own").write_text("changed")
        reprise.step(print)("so far")
        if not (notes / "edited").exists():
            subprocess.run(["cp", "own", {str(scripts.folder / "other")!r}]), (notes / "edited").touch()
        print(reprise.step(pathlib.Path("other").read_text)())
    """
    first = scripts.run(source, "--input", "own", "--input", "other")
    assert (first.state, first.lines) == ("interrupted", ["so far"]) and "other has changed" in first.report["error"]
    assert scripts.resume(first.job).lines == ["so far", "1"]


def test_a_rerun_misses_no_output(scripts, cluster, user):
    job = scripts.run("import sys; reprise.step(reprise.save)('a', 1); sys.argv[1:] or reprise.save('b', 2)").job
    command = [cluster.binary, "rerun", str(job), "--json", "--as", user, "--python", sys.executable]
    for arguments, differs in ([], ""), (["--", "short"], 'the hash of its file "b" is missing'):
        done = subprocess.run(command + arguments, env=scripts._environment, capture_output=True)
        assert json.loads(done.stdout)["differs"].partition(",")[0] == differs


def test_a_script_may_rewrite_its_module_and_have_a_program_write_its_input(scripts):
    (scripts.folder / "params.py").write_text("N = 1")
    run = scripts.run("pathlib.Path('params.py').write_text('N = 22'); import params; print(params.N)")
    assert (run.state, run.lines) == ("succeeded", ["22"])
    for name in "abc":
        (scripts.folder / name).write_text("2\n1\n")
    source = "os.system('sort -o a a; echo 3 >>b; sed -i s/1/4/ c'); print(*(open(name).read() for name in 'abc'))"
    run = scripts.run(source, *("--input=a", "--input=b", "--input=c"))
    assert (run.state, "".join(run.lines)) == ("succeeded", "12 213 24")


def test_a_script_cannot_change_an_input_over_anothers_change(scripts):
    (scripts.folder / "a").write_text("1")
    run = scripts.run("os.system('cp main.py a'); open('a', 'a')", "--input=a")
    assert run.state == "interrupted" and "a has changed" in run.report["error"]


def test_a_script_may_add_to_its_own_hdf5_input(scripts):
    (scripts.folder / "data.h5").touch()
    run = scripts.run("import h5py\nwith h5py.File('data.h5', 'w') as file: file['fit'] = 3", "--input=data.h5")
    assert run.state == "succeeded", run.stderr


def test_a_resume_that_misses_a_file_in_a_copy_does_not_end_the_job(scripts, elsewhere):
    (scripts.folder / "unrecorded").write_text("1")
    first = scripts.run("client.devices(), crash(), print(open('unrecorded').read())")
    moved = scripts.resume(first.job, folder=elsewhere)
    assert moved.state == "interrupted" and str(scripts.folder) in moved.report["error"]
    assert scripts.resume(first.job).lines == ["1"]


def test_a_resume_that_misses_a_file_where_the_job_began_fails(scripts, tmp_path):
    scripts.write("client.devices(), crash(), open('mistyped')")
    (working := tmp_path / "working").mkdir()
    first = finished(scripts.start(scripts.folder / "main.py", folder=working))
    assert scripts.resume(first.job, folder=working).state == "failed"


def test_a_scripts_program_may_move_or_pack_its_inputs(scripts):
    (scripts.folder / "data").mkdir()
    for name in "a", "data/b":
        (scripts.folder / name).write_text("1")
    source = "os.system('mv a done; gzip data/*'); reprise.step(print)(os.listdir('data'), open('done').read())"
    run = scripts.run(source, "--input=a", "--input=data")
    assert (run.state, run.lines) == ("succeeded", ["['b.gz'] 1"]), run.stderr


def edit(name: str, text: str) -> str:
    """Code by which a script changes a file as another program would, unseen by Python."""
    return f"os.spawnlp(os.P_WAIT, 'sh', 'sh', '-c', {f'echo {text} >> {name}'!r})"


@pytest.mark.parametrize("edited", ["main.py", "gain.py"])
def test_a_spawned_worker_runs_no_code_that_was_edited_meanwhile(scripts, edited):
    (scripts.folder / "gain.py").write_text("GAIN = 1\n")
    first = scripts.run(f"""
        import multiprocessing
        from gain import GAIN
        def gain(): return GAIN
        if __name__ == "__main__":
            if not (notes / "edited").exists(): {edit(edited, "GAIN=100")}, (notes / "edited").touch()
            with multiprocessing.get_context("spawn").Pool(1) as pool: print(pool.apply(gain))
    """)
    assert (first.state, first.lines) == ("interrupted", []) and f"{edited} has changed" in first.report["error"]
    assert scripts.resume(first.job).lines == ["1"]


def test_nor_does_a_script_that_is_edited_as_it_starts(scripts, tmp_path):
    edits = """case "$*" in *main.py*) echo "print(2)" >> main.py; esac"""
    (python := tmp_path / "python").write_text(f'#!/bin/sh\n{edits}\nexec {sys.executable} "$@"\n')
    python.chmod(0o755)
    run = scripts.run("print(1)\n", "--python", python)
    assert (run.state, run.lines) == ("interrupted", []) and "main.py has changed" in run.report["error"]
    assert scripts.resume(run.job).lines == ["1"]


def test_a_change_of_an_input_interrupts_the_job_though_it_is_undone(scripts):
    (scripts.folder / "gain").write_text("1\n")
    undo = "os.spawnlp(os.P_WAIT, 'sed', 'sed', '-i', '2d', 'gain')"
    run = scripts.run(f"{edit('gain', '2')}; print(open('gain').read()); {undo}", "--input=gain")
    assert (run.state, run.lines) == ("interrupted", []) and "gain has changed" in run.report["error"]


@pytest.mark.parametrize(("statement", "state"), [("select * from t", "interrupted"), ("delete from t", "succeeded")])
def test_a_database_is_watched_until_the_script_changes_it(scripts, statement, state):
    with closing(sqlite3.connect(scripts.folder / "gain.db")) as database:
        database.executescript("create table t(v); insert into t values (1)")
    source = f"import sqlite3; sqlite3.connect('gain.db').executescript({statement!r}); {edit('gain.db', '2')}"
    assert scripts.run(source, "--input=gain.db").state == state


@pytest.mark.parametrize(
    "writes",
    [
        "sqlite3.connect(':memory:').backup(disk)",
        "assert type(disk) is sqlite3.Connection",
        "sqlite3.connect(':memory:', factory=type('Own', (sqlite3.Connection,), {})).backup(disk)",
        "disk.set_authorizer(None), disk.executescript('delete from t')",
        "with disk.blobopen('t', 'v', 1) as blob: blob.write(b'b')",
    ],
)
def test_a_script_may_change_its_database_in_any_way(scripts, writes):
    with closing(sqlite3.connect(scripts.folder / "gain.db")) as database:
        database.executescript("create table t(v); insert into t values (x'00')")
    run = scripts.run(f"import sqlite3; disk = sqlite3.connect('gain.db')\n{writes}", "--input=gain.db")
    assert run.state == "succeeded", run.stderr
