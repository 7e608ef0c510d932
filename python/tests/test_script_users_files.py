"""A resume destroys none of the user's files, and shows its script only those that the job found."""

import io
import os
import shutil
import signal
import stat
import time

import psutil
import pytest
from cluster import PATIENCE_S, eventually
from script_runs import finished, job_of, logged
from test_script_folders import HEAD, ran

import reprise


def test_another_experiments_folder_does_not_pass_for_the_jobs(scripts, elsewhere):
    (elsewhere / "rows").write_text("theirs\n")
    first = scripts.run(HEAD + "stop(), add(1), print(open('rows').read(), end='')")
    command = scripts.start("--resume", first.job, folder=elsewhere)
    stdout, _ = command.communicate(timeout=PATIENCE_S)
    assert (command.returncode, stdout.split()[0], (elsewhere / "rows").read_text()) == (1, "1", "theirs\n")


def test_a_resume_from_the_folder_above_goes_on_where_the_job_began(scripts, tmp_path):
    (tmp_path / "rows").write_text("theirs\n")
    scripts.resume(scripts.run(HEAD + "add(1), stop(), add(2)").job, tmp_path)
    assert [(each / "rows").read_text() for each in (tmp_path, scripts.folder)] == ["theirs\n", "1\n2\n"]


def test_a_resume_in_place_keeps_an_input_that_the_job_has_changed_in_its_own_folder(scripts, elsewhere):
    (elsewhere / "rows").write_text("0\n")
    first = scripts.run(HEAD + "P('done').exists() or add(1), P('done').touch(), stop()", "--input", elsewhere / "rows")
    assert scripts.resume(first.job, in_place=True).state == "succeeded"
    assert (scripts.folder / f"reprise-job-{first.job}/rows").read_text() == "0\n1\n"


def test_a_skipped_step_removes_nothing_behind_a_link(scripts, elsewhere):
    (elsewhere / "day").write_text("1")
    (scripts.folder / "data").symlink_to(elsewhere)
    step = f"ran(1), os.remove('data'), os.mkdir('data'), os.symlink({str(elsewhere / 'day')!r}, 'data/day')"
    last = scripts.to_the_end(HEAD + f"reprise.step(lambda: [{step}])(), stop(), print(open('data/day').read())")[-1]
    assert (last.lines, ran(scripts), (elsewhere / "day").read_text()) == (["1"], ["1"], "1")


def test_a_resume_ends_the_script_of_an_earlier_start_that_is_paused(scripts):
    old = scripts.start(scripts.write(HEAD + "add(1), ran(os.getpid()), wait_for('go'), add(2)"))
    job = job_of(old)
    eventually((scripts.notes / "at go").exists)
    script = psutil.Process(int(ran(scripts)[0]))
    old.send_signal(signal.SIGSTOP)
    try:
        new = scripts.start("--resume", job)
        eventually(lambda: script.status() == psutil.STATUS_ZOMBIE)
        (scripts.notes / "go").touch()
        assert finished(new).state == "succeeded"
    finally:
        old.send_signal(signal.SIGCONT)
    old.communicate(timeout=PATIENCE_S)
    assert (scripts.folder / "rows").read_text() == "1\n2\n"


def test_what_skipped_steps_wrote_keeps_the_order_of_its_times(scripts):
    source = """
def later(make): time.sleep(0.03), make()
later(P("z").touch)
reprise.step(lambda: [ran(1), later(P("y").touch), later(P("x").mkdir), later(P("w").touch)])()
later(P("v").touch), stop(), print(*sorted("vwxyz", key=os.path.getmtime))
"""
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["z y x w v"] and ran(scripts) == ["1"]


def test_a_large_file_changes_only_when_the_resume_ends(scripts):
    (large := scripts.folder / "large").touch()
    os.truncate(large, 257 << 20)
    first = scripts.run(HEAD + "add(1), stop(), P('large').write_text('new'), stop(2)")
    assert scripts.resume(first.job).state == "interrupted" and large.stat().st_size == 257 << 20
    assert scripts.resume(first.job).state == "succeeded" and large.read_text() == "new"


def test_a_large_file_that_has_changed_does_not_pass_by_its_size_without_the_cache(scripts, tmp_path):
    (large := scripts.folder / "large").touch()
    os.truncate(large, 257 << 20)
    os.utime(large, (9, 9))
    first = scripts.run(HEAD + "with open('large', 'r+') as file: file.write('1')\nstop()")
    scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "another machine's")
    assert "large is missing or not as the job first found it" in scripts.resume(first.job).report["error"]


def test_a_script_that_meets_a_full_disk_in_a_copy_does_not_end_its_job(scripts):
    first = scripts.run(HEAD + "add(1), stop(), add(2, '/dev/full')")
    assert "make room" in scripts.resume(first.job).report["error"]


def test_a_resumes_copy_is_not_among_the_files_of_another_job(scripts):
    (scripts.folder / "shots").touch()
    (scripts.folder / "count.py").write_text("import pathlib; print(len([*pathlib.Path().rglob('shots')]))")
    resume = scripts.start("--resume", scripts.run(HEAD + "add(1), stop(), wait_for('go')").job)
    eventually((scripts.notes / "at go").exists)
    other = finished(scripts.start("count.py"))
    (scripts.notes / "go").touch()
    assert (other.lines, finished(resume).state) == (["1"], "succeeded")


def test_only_its_owner_can_read_what_a_job_found_in_its_folders(scripts, cluster, client, user):
    (scripts.folder / "offer").write_text("private")
    job = client.job(scripts.run("").job)
    job.share(f"not-{user}")
    list(job.records("telemetry", follow=True))
    (environment,) = logged(client, job.id, "script.environment")
    assert (environment["found"], logged(client, job.id, "script.prints")) == ("none", [])
    reader = reprise.connect(cluster.config, user=f"not-{user}")
    assert reader.job(job.id).status().state == "succeeded"
    key = b"reprise: script's folders".ljust(28, b"\0") + environment["folders"].to_bytes(4)
    with pytest.raises(reprise.ApiError, match="only its owner"):
        reader._transport.download(job.id, key.hex(), io.BytesIO(), reader._transport.recovery)


@pytest.mark.parametrize("away", ["os.rename('solver', 'old')", "shutil.rmtree('solver')"])
def test_a_repository_goes_with_its_folder(scripts, away):
    (scripts.folder / "solver/.git").mkdir(parents=True)
    (scripts.folder / "solver/.git/HEAD").write_text("old\n")
    again = "os.makedirs('solver/.git'), add('new', 'solver/.git/HEAD')"
    scripts.to_the_end(HEAD + f"import shutil\nadd(1), stop(), {away}, {again}")
    heads = {each.parts[-3]: each.read_text() for each in scripts.folder.glob("*/.git/HEAD")}
    assert heads == {"solver": "new\n"} | ({"old": "old\n"} if "old" in away else {})


def test_a_new_folder_may_have_what_the_user_wrote_during_a_step(scripts, elsewhere):
    command = scripts.start(scripts.write(HEAD + "reprise.step(wait_for)('edit'), stop()"))
    eventually((scripts.notes / "at edit").exists)
    for folder in scripts.folder, elsewhere:
        (folder / "paper").write_text("more")
    (scripts.notes / "edit").touch()
    job = finished(command).job
    shutil.copy(scripts.folder / "main.py", elsewhere)
    assert scripts.resume(job, elsewhere).state == "succeeded"


def test_a_resume_that_removes_a_repository_again_keeps_what_is_there_by_then(scripts):
    for name in "cur", "prev":
        (scripts.folder / name / ".git").mkdir(parents=True)
        (scripts.folder / name / ".git/HEAD").write_text(name)
    scripts.to_the_end("import shutil; shutil.rmtree('prev'), os.rename('cur', 'prev'), client.devices(), crash()")
    assert [each.read_text() for each in scripts.folder.rglob("HEAD")] == ["cur"]


@pytest.mark.parametrize("carry", [os.rename, shutil.copytree])
def test_a_folder_that_is_carried_off_after_a_crash_has_the_files_that_the_job_removed(scripts, tmp_path, carry):
    (scripts.folder / "inbox").mkdir()
    for name in "123":
        (scripts.folder / "inbox" / name).write_text(name)
    source = "for name in (names := sorted(os.listdir('inbox'))): os.remove('inbox/' + name), stop()\nprint(*names)"
    first = scripts.run(HEAD + source)
    carry(scripts.folder, new := tmp_path / "new")
    assert scripts.resume(first.job, new).lines == ["1 2 3"] and not [*new.glob("inbox/*")]


@pytest.mark.known_bug("it succeeds without the large file")
def test_such_a_folder_lacks_no_file_in_silence_that_was_too_large_for_the_cache(scripts, tmp_path):
    (scripts.folder / "inbox").mkdir()
    for name, size in ("1", 300 << 20), ("2", 1), ("3", 1):
        with (scripts.folder / "inbox" / name).open("wb") as file:
            file.truncate(size)
    source = "for name in (names := sorted(os.listdir('inbox'))): os.remove('inbox/' + name), stop()\nprint(*names)"
    first = scripts.run(HEAD + source)
    scripts.folder.rename(new := tmp_path / "new")
    assert scripts.resume(first.job, new).lines != ["2 3"], "it succeeds without the large file"


@pytest.mark.parametrize(("hers", "wanted"), [(None, 0o644), (0o600, 0o600)])
def test_a_backup_by_hard_links_does_not_make_the_crashs_mode_the_users(scripts, tmp_path, hers, wanted):
    first = scripts.run(HEAD + "add(1), os.chmod('rows', 0o755), stop(), add(2), os.chmod('rows', 0o644)")
    rows, ended = scripts.folder / "rows", time.time_ns()
    eventually(lambda: [(link := tmp_path / str(time.time_ns())).hardlink_to(rows)] and link.stat().st_ctime_ns > ended)
    hers and rows.chmod(hers)
    assert scripts.resume(first.job).state == "succeeded" and stat.S_IMODE(rows.stat().st_mode) == wanted


def test_a_draft_that_a_pools_program_had_left_goes(scripts):
    source = """
import multiprocessing
def work(n): os.system("echo 1 > draft"), crash(), os.system("mv draft whole")
with multiprocessing.get_context("fork").Pool(1) as pool: pool.map(work, [0])
"""
    scripts.to_the_end(source)
    assert [(scripts.folder / each).exists() for each in ("draft", "whole")] == [False, True]
