"""A resume runs in a copy of the folder as the job found it, and then gives the user's folder its files."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster import PATIENCE_S, eventually
from script_runs import finished, job_of, logged, without_mounts

HEAD = """
import subprocess, time
P = pathlib.Path
def add(row, name="rows"):
    with open(name, "a") as file: print(row, file=file)
def ran(n): add(n, notes / "ran")
def stop(name="once"): client.devices(), crash(name)
def wait_for(name):
    (notes / f"at {name}").touch()
    while not (notes / name).exists(): time.sleep(0.01)
"""


def ran(scripts):
    return (scripts.notes / "ran").read_text().split()


def cached(scripts, job):
    return list((Path(scripts._environment["XDG_CACHE_HOME"], "reprise/jobs")).glob(f"{job}-*"))


def test_a_file_that_the_user_has_changed_too_keeps_its_name_and_the_command_fails(scripts):
    first = scripts.run(HEAD + "add(1), stop(), add(2)")
    (scripts.folder / "rows").write_text("1\n9\n")
    command = scripts.start("--resume", first.job)
    stdout, stderr = command.communicate(timeout=PATIENCE_S)
    (ours,) = scripts.folder.glob("reprise-job-*/unpublished-*/rows")
    assert (command.returncode, json.loads(stdout)["state"]) == (1, "succeeded") and str(ours.parent) in stderr
    assert ((scripts.folder / "rows").read_text(), ours.read_text()) == ("1\n9\n", "1\n2\n")


def test_the_users_edits_during_steps_stay_out_of_the_record_and_cost_no_step(scripts, client):
    source = "for n in 'ab': reprise.step(lambda n: [ran(n), add(n), wait_for(n)])(n), wait_for(n + n)\nstop()"
    command, paper = scripts.start(scripts.write(HEAD + source)), scripts.folder / "paper"
    for place in "a", "aa", "b", "bb":
        eventually((scripts.notes / f"at {place}").exists)
        paper.write_text(f"secret {place}")
        (scripts.notes / place).touch()
    last = scripts.resume(finished(command).job)
    assert (last.state, ran(scripts), paper.read_text()) == ("succeeded", ["a", "b"], "secret bb")
    assert (scripts.folder / "rows").read_text() == "a\nb\n"
    list(client.job(last.job).records("telemetry", follow=True))
    steps = [json.loads(each["answer"]) for each in logged(client, last.job, "script.entry") if each["op"] == "step"]
    assert [[each["name"] for each in step["wrote"] if each.get("kept")] for step in steps] == [["rows"]] * 2


def test_a_step_around_a_skipped_one_does_not_take_the_users_edit_for_its_own(scripts):
    source = "reprise.step(lambda: [reprise.step(wait_for)('edit'), stop(1)])(), stop(2)"
    command, paper = scripts.start(scripts.write(HEAD + source)), scripts.folder / "paper"
    eventually((scripts.notes / "at edit").exists)
    paper.write_text("first")
    (scripts.notes / "edit").touch()
    job = finished(command).job
    paper.write_text("second")
    assert [scripts.resume(job).state for _ in range(2)] == ["interrupted", "succeeded"]
    assert paper.read_text() == "second"


def test_outputs_that_were_deleted_after_the_crash_come_back(scripts):
    first = scripts.run(HEAD + "reprise.step(lambda: [ran(1), add(1), os.system('echo 2 > $((1))')])(), stop()")
    for name in "rows", "1":
        (scripts.folder / name).unlink()
    (scripts.folder / "other").touch()
    scripts.resume(first.job)
    assert [(scripts.folder / name).read_text() for name in ("rows", "1")] == ["1\n", "2\n"] and ran(scripts) == ["1"]


def test_a_resume_in_place_goes_on_from_the_scripts_own_checkpoint(scripts):
    first = scripts.run(HEAD + "for n in range(len(os.listdir()) - 1, 3): ran(n), add(n, str(n)), n == 1 and crash()")
    assert scripts.resume(first.job, in_place=True).state == "succeeded" and ran(scripts) == ["0", "1", "2"]


def test_without_its_baseline_a_job_goes_on_only_among_the_files_that_it_found(scripts):
    (scripts.folder / "rows").write_text("0\n")
    first = scripts.run(HEAD + "add(1), stop(), print(*open('rows').read().split())")
    shutil.rmtree(*cached(scripts, first.job))
    assert "--in-place" in scripts.resume(first.job).report["error"]
    (scripts.folder / "rows").write_text("0\n")
    assert scripts.resume(first.job).lines == ["0 1"]


def test_a_file_that_a_stop_has_asked_for_is_admitted(scripts, tmp_path):
    (scripts.folder / "data").write_text("1")
    first = scripts.run(HEAD + "add(1), stop(), print(open('data').read(), *open('rows').read().split())")
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (scripts.folder / "main.py").unlink()
    wanted = re.search("put that in (.*), or resume", scripts.resume(first.job, elsewhere).report["error"])[1]
    (elsewhere / wanted).mkdir(exist_ok=True)
    shutil.copy(scripts.folder / "data", wanted)
    assert scripts.resume(first.job, elsewhere).lines == ["1 1"]


def test_a_file_that_came_after_the_job_began_does_not_fail_it(scripts):
    first = scripts.run(HEAD + "add(1), stop(), print(open('late').read())")
    (scripts.folder / "late").write_text("1")
    assert "the next resume" in scripts.resume(first.job).report["error"]
    assert scripts.resume(first.job).lines == ["1"]


def test_a_script_that_has_changed_its_own_input_leaves_its_files_in_the_users_folder(scripts):
    (scripts.folder / "rows").write_text("0\n")
    scripts.to_the_end(HEAD + "add(1), stop(), add(2), add(3, 'out')", "--input=rows")
    found = {each.name: each.read_text() for each in scripts.folder.iterdir() if each.name != "main.py"}
    assert found == {"rows": "0\n1\n2\n", "out": "3\n"}


def test_a_resume_from_the_folder_above_has_the_scripts_folder_as_the_job_found_it(scripts, tmp_path):
    first = scripts.run(HEAD + "os.chdir(P(__file__).parent), add(1), stop(), add(2)")
    scripts.resume(first.job, tmp_path)
    assert (scripts.folder / "rows").read_text() == "1\n2\n"


def test_a_resume_can_rename_into_its_folder_and_sees_its_repository(scripts):
    (scripts.folder / ".git").mkdir()
    (scripts.folder / ".git/HEAD").write_text("main")
    source = "add(1), stop(), add(2, notes / 'new'), os.replace(notes / 'new', 'rows'), print(open('.git/HEAD').read())"
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["main"] and (scripts.folder / "rows").read_text() == "2\n"


def test_what_a_program_made_and_removed_does_not_stay(scripts):
    scripts.to_the_end(HEAD + "os.system('echo > $((1))'), stop(), os.system('mv $((1)) done')")
    assert sorted(each.name for each in scripts.folder.iterdir() if each.is_file()) == ["done", "main.py"]


def test_without_mounts_a_resume_has_its_neighbours_and_stops_at_a_whole_path(scripts, tmp_path):
    scripts._environment = without_mounts(scripts._environment, tmp_path)
    (tmp_path / "data").write_text("5")
    assert scripts.to_the_end(HEAD + "add(open('../data').read()), stop(), add(6)")[-1].state == "succeeded"
    assert (scripts.folder / "rows").read_text() == "5\n6\n"
    first = scripts.run(HEAD + f"add(7, {str(scripts.folder / 'rows')!r}), stop(2)")
    assert "in full" in scripts.resume(first.job).report["error"]
    assert (scripts.folder / "rows").read_text() == "5\n6\n7\n"


def test_the_commands_own_output_is_no_steps_effect(scripts):
    scripts.write(HEAD + "[reprise.step(lambda n: [print(n), client.devices()])(n) for n in range(3)], stop()")
    with (scripts.folder / "slurm.out").open("w") as out:
        options = {"stdout": out, "stderr": out, "cwd": scripts.folder, "env": scripts._environment}
        subprocess.run([*scripts._command, "main.py"], timeout=PATIENCE_S, **options)
    job = re.match(r"Job (\d+)", (scripts.folder / "slurm.out").read_text())[1]
    last = scripts.resume(job)
    assert last.state == "succeeded" and "again" not in last.stderr and "copy" not in last.stderr


def test_the_baseline_of_a_job_goes_when_that_ends_or_is_cancelled(scripts, client):
    ended, here, elsewhere = (scripts.run(HEAD + f"add(1, str({n})), stop({n})").job for n in range(3))
    assert all(cached(scripts, job) for job in (ended, here, elsewhere))
    scripts.resume(ended)
    subprocess.run([scripts._command[0], "cancel", str(here)], env=scripts._environment, check=True)
    assert not cached(scripts, ended) and not cached(scripts, here) and cached(scripts, elsewhere)
    client.job(elsewhere).cancel()
    eventually(lambda: scripts.run("client.devices()") and not cached(scripts, elsewhere))


def test_steps_that_use_an_open_database_and_log_beside_an_idle_thread_are_skipped(scripts):
    first, last = scripts.to_the_end(
        HEAD
        + """
import logging, sqlite3, threading
logging.basicConfig(filename="log"), threading.Thread(target=time.sleep, args=[99], daemon=True).start()
(db := sqlite3.connect("db")).execute("create table t(n)")
@reprise.step
def point(n):
    with db: db.execute("insert into t values (?)", [drawn := os.urandom(4).hex()])
    return ran(n), logging.error(drawn), drawn
time.sleep(0.2), print([point(n) for n in range(3)], [*db.execute("select * from t")], [*open("log")]), stop()
"""
    )
    assert first.lines == last.lines != [] and ran(scripts) == ["0", "1", "2"]


def test_a_step_beside_a_program_that_writes_runs_again(scripts):
    source = """
os.system(f"(until [ -e {notes}/go ]; do sleep 0.01; done; rm {notes}/go; echo 1 >> $((1))) &")
@reprise.step
def beside():
    (notes / "go").touch()
    while not P("1").exists() or not P("1").read_text(): time.sleep(0.01)
beside(), stop(), print(os.path.exists(notes / "go"), *open("1").read().split())
"""
    last = scripts.to_the_end(HEAD + source)[-1]
    assert last.lines == ["False 1"] and "other threads or processes" in last.stderr


def test_a_step_that_fails_as_it_runs_again_does_not_have_its_recorded_result(scripts):
    source = """
@reprise.step
def solve():
    assert not (notes / "once").exists(), "the solver is gone"
    os.system("echo > $((1))")
solve(), stop()
"""
    first = scripts.run(HEAD + source)
    (elsewhere := scripts.notes / "elsewhere").mkdir()
    assert "the solver is gone" in scripts.resume(first.job, elsewhere).stderr


def test_looking_at_a_locked_file_leaves_the_lock(scripts):
    source = """
import fcntl, sys
fcntl.lockf(lock := open("lock", "w"), fcntl.LOCK_EX), reprise.step(lambda: print(1, file=lock))()
print(subprocess.run([sys.executable, "-c", "import fcntl; fcntl.lockf(open('lock', 'a'), 6)"]).returncode)
"""
    assert scripts.run(HEAD + source).lines == ["1"]


@pytest.mark.parametrize(
    "before", ["pass", "notifier.Notifier.watch = lambda *_: False"], ids=["notified", "by listing"]
)
def test_a_skipped_step_has_every_kind_of_change(scripts, before):
    source = f"""
from reprise._script import notifier
{before}
@reprise.step
def does(line): ran(1), subprocess.run(["sh"], input=line, text=True, check=True)
lines = ["mkdir -p a/b; echo 1 > a/b/c", "echo 2 > a/b/c", "mv a d", "echo 3 >> d/b/c", "ln -s d a; chmod +x d/b/c"]
lines += ["rm a; mv d/b/c a; rm -r d; echo > d", "rm d; mkdir d; echo 4 > a"]
for line in lines:
    does(line), print([(p, p.lstat().st_mode, p.is_file() and p.read_text()) for p in sorted(P().rglob("[a-d]"))])
stop()
"""
    first, last = scripts.to_the_end(HEAD + source)
    assert len(set(first.lines)) == len(ran(scripts)) == 7 and first.lines == last.lines


def test_a_step_looks_at_no_file_that_it_has_not_changed(scripts):
    for n in range(2000):
        (scripts.folder / str(n)).touch()
    source = """
from reprise._script import folders
point, looks, lstat = reprise.step(add), [], folders._lstat
point(0)
folders._lstat = lambda path: looks.append(path) or lstat(path)
point(1), print(len(looks))
"""
    assert 0 < int(scripts.run(HEAD + source).lines[0]) < 10


def test_a_moved_folder_of_many_files_is_told_on_another_machine(scripts, tmp_path):
    for n in range(10_000):
        (scripts.folder / str(n)).touch()
    first = scripts.run(HEAD + "add(len(os.listdir())), stop()")
    scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "another machine's")
    assert scripts.resume(first.job, moved := scripts.folder.rename(tmp_path / "moved")).state == "succeeded"
    assert (moved / "rows").read_text() == "10001\n"


def test_too_many_files_are_named_at_the_start_and_the_job_goes_on_in_place(scripts):
    for n in range(100):
        (folder := scripts.folder / str(n)).mkdir()
        (first := folder / "first").touch()
        for k in range(1000):
            (folder / str(k)).hardlink_to(first)
    command = scripts.start(scripts.write(HEAD + "reprise.step(lambda: [ran(1), add(1)])(), stop(), add(2)"))
    job = job_of(command)
    assert "over 100,000 files" in command.stderr.readline() and finished(command).state == "interrupted"
    assert "--in-place" in scripts.resume(job).report["error"]
    scripts.folder = scripts.folder.rename(scripts.folder.with_name("moved"))
    assert "--in-place" in scripts.resume(job).report["error"]
    assert scripts.resume(job, in_place=True).state == "succeeded"
    assert (scripts.folder / "rows").read_text() == "1\n2\n" and ran(scripts) == ["1"]
