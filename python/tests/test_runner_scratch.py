"""A resume on a runner skips a step that changed /tmp, and has its files."""

import io
import json
import re
import textwrap

import pytest
from cluster import PATIENCE_S
from runner_tools import researcher

import reprise

# A start dies if it is the first. Each call of a step leaves a mark that no resume repeats.
HEAD = """
import logging, os, pathlib, shutil, sys, tempfile, time, reprise
P, sys.start = pathlib.Path, os.urandom(4).hex()
os.dup2(os.open('/tmp', os.O_TMPFILE | os.O_WRONLY), 99)
def look():
    paths = sorted(each for each in P("/tmp/work").rglob("*"))
    return repr([(each, each.lstat().st_mode, each.is_file() and each.read_text()) for each in paths])
os.mkdir("/tmp/work")
"""
TAIL = """
first = reprise.step(lambda: (sys.start, look()))()
first[0] != sys.start or os.kill(os.getpid(), 9)
reprise.set_result([first[1] == look(), os.fstat(99).st_size])
"""


def resumed(submit, source, **options):
    return submit(HEAD + textwrap.dedent(source) + TAIL, **options)


def test_steps_that_change_scratch_files_are_skipped(submit):
    source = """
        logging.basicConfig(filename="/tmp/work/log", format="%(message)s")
        P("/tmp/work/input").write_text("old")
        @reprise.step
        def solve(n):
            os.write(99, b"x"), logging.warning(os.urandom(4).hex())
            (folder := P(tempfile.mkdtemp(dir="/tmp/work"), ".hidden")).mkdir()
            (folder / "out").write_text(os.urandom(4).hex()), (folder / "out").chmod(0o500)
            P("/tmp/work/latest").unlink(missing_ok=True), P("/tmp/work/latest").symlink_to(folder / "out")
            n or os.remove("/tmp/work/input"), time.sleep(0.02)
            return str(folder)
        folders = [solve(n) for n in range(3)]
        assert folders == sorted(folders, key=lambda each: os.path.getmtime(each + "/out"))
        reprise.step(shutil.rmtree)(folders[1])
    """
    job = resumed(submit, source)
    assert job.wait(PATIENCE_S).state == "succeeded", job.output("stderr")
    assert job.result() == [True, 0]


@pytest.mark.parametrize(
    "source",
    [
        "file = open('/tmp/work/table', 'w'); work = lambda: file.write('1')",
        "work = lambda: [P('/tmp/work/a').touch(), os.link('/tmp/work/a', '/tmp/work/b')]",
    ],
)
def test_one_whose_files_are_more_than_their_bytes_runs_again(submit, source):
    source += "\nreprise.step(lambda: [os.write(99, b'x'), work()])()"
    assert resumed(submit, source).result(PATIENCE_S) == [True, 1]


def test_a_jobs_readers_get_none_of_those_files(grid, submit):
    source = "reprise.step(lambda: P('/tmp/work/key').write_text('se' + 'cret'))()"
    job = resumed(submit, source, client=researcher(grid, "ada"), readable_by=["li"])
    job.result(PATIENCE_S)
    log = json.dumps([each.fields for each in job.records("telemetry", follow=True)])
    (name,) = re.findall(r"scratch\W+(\w{64})", log)
    (reader := researcher(grid, "li")).job(job.id).status()
    with pytest.raises(reprise.ApiError, match="only its owner"):
        reader._transport.download(job.id, name, io.BytesIO(), reader._transport.recovery)
