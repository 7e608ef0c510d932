"""A resume's copy, and the files of its skipped steps, behave as those of an unbroken run."""

import os
import shutil

import pytest
from cluster import eventually
from script_runs import finished, without_mounts
from test_script_folders import HEAD, ran


@pytest.mark.parametrize("way", ["add", "reprise.step(add)"])
@pytest.mark.parametrize("move", [os.rename, shutil.copytree])
def test_a_folder_that_has_moved_since_the_crash_does_not_pass_for_a_new_one(scripts, tmp_path, way, move):
    first = scripts.run(HEAD + f"{way}(1), stop(), add(2)")
    move(scripts.folder, moved := tmp_path / "moved")
    if "step" in way:  # The record alone shows it.
        scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "another machine's")
    assert "--in-place" in scripts.resume(first.job, moved).report["error"] and (moved / "rows").read_text() == "1\n"
    if "step" not in way:
        (moved / "rows").unlink()
    assert scripts.resume(first.job, moved, in_place="step" in way).state == "succeeded"
    assert (moved / "rows").read_text() == "1\n2\n"


def test_a_new_folder_may_have_a_file_that_a_step_had_put_back(scripts, tmp_path):
    (scripts.folder / "rows").write_text("a")
    first = scripts.run(HEAD + "[reprise.step(lambda text: P('rows').write_text(text))(each) for each in 'ba'], stop()")
    shutil.copytree(scripts.folder, new := tmp_path / "new")
    (new / "other").touch()
    assert scripts.resume(first.job, new).state == "succeeded"


@pytest.mark.parametrize(
    "pool",
    [
        "futures.ThreadPoolExecutor(2)",
        "futures.ProcessPoolExecutor(2, multiprocessing.get_context('spawn'))",
        "multiprocessing.get_context('fork').Pool(2)",
        "multiprocessing.get_context('forkserver').Pool(2)",
    ],
)
def test_a_step_whose_tasks_write_in_a_lasting_pool_is_skipped(scripts, pool):
    source = f"""
import concurrent.futures as futures, multiprocessing
from functools import partial
@reprise.step
def point(n):
    [*pool.map(partial(add, os.urandom(4).hex()), [f"{{n}}a", f"{{n}}b"])], ran(n)
    return P(f"{{n}}a").read_text()
if __name__ == "__main__":
    with {pool} as pool:
        print([point(n) for n in range(3)], [each.read_text() for each in sorted(P().glob("?b"))]), stop()
"""
    first, last = scripts.to_the_end(HEAD + source)
    assert first.lines == last.lines != [] and ran(scripts) == ["0", "1", "2"]


def test_a_step_beside_an_idle_program_is_skipped(scripts):
    source = """
(program := subprocess.Popen(["cat"], stdin=-1, stdout=-1, bufsize=0)).stdin.write(b"1"), program.stdout.read(1)
while P(f"/proc/{program.pid}/stat").read_text().split()[2] != "S": time.sleep(0.01)
reprise.step(lambda: [ran(1), add(1)])(), stop()
"""
    scripts.to_the_end(HEAD + source)
    assert ran(scripts) == ["1"] and (scripts.folder / "rows").read_text() == "1\n"


@pytest.mark.parametrize(
    "begin",
    [
        "pool.submit(late)",
        "pool.submit(wait_for, 'task').add_done_callback(lambda _: late()), (notes / 'task').touch()",
        "subprocess.Popen(f'until [ -e {notes}/go ]; do sleep .01; done; echo 1 >>rows', shell=True, process_group=0)",
    ],
    ids=["a task", "a callback", "a program in another group"],
)
def test_what_began_before_a_step_and_writes_beside_it_is_not_the_steps(scripts, begin):
    source = f"""
import concurrent.futures
def late(): wait_for("go"), add(1)
for name in "go", "task": (notes / name).unlink(missing_ok=True)
pool = concurrent.futures.ThreadPoolExecutor(1)
{begin}
@reprise.step
def beside():
    (notes / "go").touch()
    while not P("rows").exists() or not P("rows").read_text(): time.sleep(0.01)
beside(), stop(), (notes / "go").touch()
"""
    assert "other threads or processes" in scripts.to_the_end(HEAD + source)[-1].stderr
    assert (scripts.folder / "rows").read_text() == "1\n"


@pytest.mark.parametrize("is_steps", [False, True])
def test_hard_links_stay_one_file(scripts, is_steps):
    (scripts.folder / "rows").touch()
    if not is_steps:
        (scripts.folder / "same").hardlink_to(scripts.folder / "rows")
    source = "reprise.step(lambda: os.link('rows', 'same'))()\n" * is_steps
    source += "reprise.step(add)(1), reprise.step(add)(2, 'same'), stop(), add(3), print(*open('same').read().split())"
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["1 2 3"]
    assert [(scripts.folder / name).read_text() for name in ("rows", "same")] == ["1\n2\n3\n"] * 2


def test_a_skipped_steps_file_has_the_time_that_it_was_given(scripts):
    source = "reprise.step(lambda: [ran(1), add(1), os.utime('rows', (9, 9))])(), stop(), print(os.stat('rows')[8])"
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["9"] and ran(scripts) == ["1"]


def test_a_resume_links_and_renames_across_the_edge_of_its_copy(scripts):
    (scripts.folder / ".git").mkdir()
    source = """
add(1), stop(), (notes / "made").mkdir(), add(2, notes / "made/rows"), os.mkdir("done")
os.link(notes / "made/rows", "linked"), os.replace(notes / "made", "done"), os.rename("rows", ".git/rows")
try: os.rename(notes, "done")
except OSError as error: print(os.path.samefile("linked", "done/rows"), error.strerror)
"""
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["True Directory not empty"]
    assert [(scripts.folder / name).read_text() for name in ("linked", "done/rows", ".git/rows")] == [
        "2\n",
        "2\n",
        "1\n",
    ]


def test_a_step_among_read_only_folders_runs_again(scripts):
    (scripts.folder / "kept").mkdir(0o555)
    source = """
access = os.access  # Root may write anywhere.
os.access = lambda path, how: access(path, how) and not (how & os.W_OK and not os.stat(path).st_mode & 0o200)
reprise.step(lambda: [os.chmod("kept", 0o755), add(1, "kept/rows"), os.chmod("kept", 0o555)])(), stop()
"""
    assert "read-only folder" in scripts.to_the_end(HEAD + source)[-1].stderr
    assert (scripts.folder / "kept/rows").read_text() == "1\n"


def test_a_step_that_dates_a_folder_does_not_have_it_listed(scripts):
    (scripts.folder / "data").mkdir()
    source = """
from reprise._script import folders
point, listed, listdir = reprise.step(lambda n: os.utime("data", (n, n))), [], folders._listdir
point(0)
folders._listdir = lambda path: listed.append(path) or listdir(path)
point(1), print(listed)
"""
    assert scripts.run(HEAD + source).lines == ["[]"]


def make_large(scripts):
    (large := scripts.folder / "data/large").parent.mkdir()
    large.touch()
    os.truncate(large, 257 << 20)
    return large


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_resume_goes_on_beside_a_large_file_that_another_has_changed(scripts, is_removed):
    was = (large := make_large(scripts)).stat()
    source = (
        "add(1), stop(), add(2), print([(e.name, e.stat().st_size, e.stat().st_mtime_ns) for e in os.scandir('data')])"
    )
    first = scripts.run(HEAD + source)
    large.unlink() if is_removed else large.write_text("another's")
    last = scripts.resume(first.job)
    assert (last.state, last.lines) == ("succeeded", [str([("large", was.st_size, was.st_mtime_ns)])])
    assert [each.read_text() for each in large.parent.iterdir()] == ([] if is_removed else ["another's"])
    assert (scripts.folder / "rows").read_text() == "1\n2\n" and not [*scripts.folder.glob("reprise-job-*")]


def test_a_resume_goes_on_though_another_changed_a_large_file_during_a_step(scripts):
    large = make_large(scripts)
    command = scripts.start(scripts.write(HEAD + "reprise.step(lambda: [add(1), wait_for('go')])(), stop(), add(2)"))
    eventually((scripts.notes / "at go").exists)
    large.write_text("another's")
    (scripts.notes / "go").touch()
    assert scripts.resume(finished(command).job).state == "succeeded"
    assert (large.read_text(), (scripts.folder / "rows").read_text()) == ("another's", "1\n2\n")


@pytest.mark.parametrize(
    "use",
    [
        "(notes / 'seen').write_bytes(open('data/large', 'rb').read(1))",
        "os.system(f'byte=$(od -N1 data/large); echo $byte >{notes}/seen')",
        "reprise.emit('opened', ctypes.CDLL(None).open(b'data/large', os.O_NONBLOCK))",
        "add(1, 'data/large')",
        "os.truncate('data/large', 1)",
        "os.link('data/large', 'other')",
        "os.system('rm data/large')",
        "os.rename('data', 'done')",
        "add(1, 'new'), os.replace('new', 'data/large')",
    ],
)
def test_a_resume_stops_when_it_uses_a_large_file_that_has_changed(scripts, use):
    large = make_large(scripts)
    first = scripts.run(HEAD + f"import ctypes\nstop(), ran(1), {use}")
    large.write_text("another's")
    assert "data/large has changed" in scripts.resume(first.job).report["error"] and ran(scripts) == ["1"]
    assert large.read_text() == "another's" and not (scripts.notes / "seen").exists()
    assert [each for each in scripts.folder.rglob("*") if each.stat().st_size > 1 << 20] == []
    assert scripts.resume(first.job, in_place=True).state == "succeeded"


@pytest.mark.known_bug("Device or resource busy")
def test_a_resume_can_rename_its_own_folder(scripts):
    scripts.to_the_end(HEAD + "add(1), stop(), os.rename(os.getcwd(), notes / 'done')")


def test_a_file_that_a_resume_rewrites_keeps_its_links_outside_the_folder(scripts):
    (scripts.folder / "rows").touch()
    (scripts.notes / "same").hardlink_to(scripts.folder / "rows")
    scripts.to_the_end(HEAD + "add(1), stop(), P('rows').write_text('new')")
    assert (scripts.notes / "same").read_text() == "new", "its other name has the old content"


def test_a_large_file_has_one_name_in_a_resume(scripts):
    with (scripts.folder / "large").open("wb") as large:
        large.truncate(257 << 20)
    scripts.to_the_end(HEAD + "add(1), stop(), subprocess.run(['gzip', '-1', 'large'], check=True)")


def on_another_machine(scripts, tmp_path):
    """Returns a copy of the folder, whose files have new times."""
    scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "another machine's")
    return shutil.copytree(scripts.folder, tmp_path / "moved", copy_function=shutil.copy)


@pytest.mark.parametrize("way", ["add(1)", "os.system('echo 1 >> rows')", "P('rows').exists() and 1 / 0, add(1)"])
@pytest.mark.parametrize("has_mounts", [True, False])
def test_another_machine_knows_what_code_outside_steps_wrote_to_a_moved_folder(scripts, tmp_path, way, has_mounts):
    (scripts.folder / "data").write_text("2")
    source = f"{way}, P('last').write_text('1'), stop(), add(open('data').read()), P('last').write_text('3')"
    first = scripts.run(HEAD + source)
    if not has_mounts:
        scripts._environment = without_mounts(scripts._environment, tmp_path)
    assert scripts.resume(first.job, moved := on_another_machine(scripts, tmp_path)).state == "succeeded"
    assert [(moved / name).read_text() for name in ("rows", "last")] == ["1\n2\n", "3"]


def test_a_moved_working_folder_is_told_like_the_scripts_own(scripts, tmp_path):
    (working := tmp_path / "out").mkdir()
    script = scripts.folder / scripts.write(HEAD + "os.system('echo 1 >> rows'), stop(), add(2)")
    first = finished(scripts.start(script, folder=working))
    assert scripts.resume(first.job, moved := working.rename(tmp_path / "moved")).state == "succeeded"
    assert (moved / "rows").read_text() == "1\n2\n"


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ("add(1, 'todo')", "todo"),
        ("P('todo').write_text(str(int(open('todo').read()) + 1))", "todo"),
        ("[os.rename(each, 'done') for each in P().glob('todo')]", "done"),
        ("[(add(each.read_text()), each.unlink()) for each in P().glob('todo')]", "todo"),
    ],
)
def test_another_machine_names_a_first_file_that_the_job_has_changed(scripts, tmp_path, change, named):
    (scripts.folder / "todo").write_text("0")
    first = scripts.run(HEAD + f"{change}, stop()")
    moved = on_another_machine(scripts, tmp_path)
    left = {each.name: each.read_text() for each in moved.iterdir()}
    error = scripts.resume(first.job, moved).report["error"]
    assert f"{named} " in error and "--in-place" in error
    assert {each.name: each.read_text() for each in moved.iterdir() if each.is_file()} == left
    (moved / named).unlink(missing_ok=True)
    (moved / "todo").write_text("0")
    assert scripts.resume(first.job, moved).state == "succeeded"
    assert {each.name: each.read_text() for each in moved.iterdir() if each.is_file()} == left


def test_another_machine_may_have_other_notes_and_credentials(scripts, tmp_path):
    for name in "README", ".env":
        (scripts.folder / name).write_text("1")
    first = scripts.run(HEAD + "stop(), print(open('.env').read())")
    moved = on_another_machine(scripts, tmp_path)
    for name in "README", ".env", "other":
        (moved / name).write_text("2")
    assert scripts.resume(first.job, moved).lines == ["2"] and (moved / "README").read_text() == "2"


def begun_without_a_baseline(scripts, tmp_path, source, why):
    if why == "a full cache":
        (jobs := tmp_path / "full" / "reprise" / "jobs").parent.mkdir(parents=True)
        jobs.touch()
        scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "full")
    return scripts.run(HEAD + source, *["--in-place"] * (why == "--in-place"))


@pytest.mark.parametrize(
    ("why", "way", "has_mounts"),
    [
        ("--in-place", "add(1)", True),
        ("--in-place", "add(1)", False),
        ("a full cache", "os.system('echo 1 >> rows')", True),
    ],
)
def test_a_moved_folder_is_not_changed_twice_though_the_job_began_without_a_baseline(
    scripts, tmp_path, why, way, has_mounts
):
    (scripts.folder / "data").write_text("2")
    first = begun_without_a_baseline(scripts, tmp_path, f"{way}, stop(), add(open('data').read())", why)
    if not has_mounts:
        scripts._environment = without_mounts(scripts._environment, tmp_path)
    moved = on_another_machine(scripts, tmp_path)
    for _ in range(2):
        assert "the script changes rows in" in scripts.resume(first.job, moved).report["error"]
    scripts._environment["XDG_CACHE_HOME"] = str(tmp_path / "a third machine's")
    moved = moved.rename(tmp_path / "moved again")
    assert "the script changes rows in" in scripts.resume(first.job, moved).report["error"]
    assert (moved / "rows").read_text() == "1\n"
    (moved / "rows").unlink()
    last = scripts.resume(first.job, moved)
    assert last.state == "succeeded" and "found or wrote data." in last.stderr
    assert (moved / "rows").read_text() == "1\n2\n"


def test_what_a_start_in_place_has_changed_is_not_taken_as_put_back(scripts, tmp_path):
    first = begun_without_a_baseline(scripts, tmp_path, "add(1), stop(), stop('twice')", "--in-place")
    moved = on_another_machine(scripts, tmp_path)
    assert "the script changes rows in" in scripts.resume(first.job, moved).report["error"]
    assert "signal 9" in scripts.resume(first.job, moved, in_place=True).report["error"]
    assert "--in-place" in scripts.resume(first.job, moved).report["error"]


def test_a_user_can_put_back_a_file_that_the_record_cannot_vouch_for(scripts, tmp_path):
    (scripts.folder / "count").write_text("0")
    source = (
        "P('count').write_text(str(int(open('count').read()) + 1)), stop(), reprise.emit('n', open('count').read())"
    )
    first = begun_without_a_baseline(scripts, tmp_path, source, "--in-place")
    moved = on_another_machine(scripts, tmp_path)
    assert "the script changes count in" in scripts.resume(first.job, moved).report["error"]
    (moved / "count").write_text("0")
    assert scripts.resume(first.job, moved).report["result"] == {"n": "1"} and (moved / "count").read_text() == "1"
