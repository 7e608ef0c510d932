"""A resume on a runner has the files that its steps made in /tmp."""

import pytest
from cluster import PATIENCE_S

# A start dies if it is the first. Each call of a step leaves a mark that no resume repeats.
HEAD = """
import os, pathlib, sys, reprise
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


def resumed(submit, source):
    """Says whether the files are as the first start left them, and how often the resume has called `work`."""
    step = "\nreprise.step(lambda: [os.write(99, b'x'), work()])()"
    return submit(HEAD + source + step + TAIL).result(PATIENCE_S)


@pytest.mark.known_bug("the step ran again")
def test_steps_that_change_scratch_files_are_skipped(submit):
    is_alike, calls = resumed(submit, "work = lambda: P('/tmp/work/out').write_text('1')")
    assert is_alike
    assert calls == 0, "the step ran again"


@pytest.mark.parametrize(
    "source",
    [
        "file = open('/tmp/work/table', 'w'); work = lambda: file.write('1')",
        "work = lambda: [P('/tmp/work/a').touch(), os.link('/tmp/work/a', '/tmp/work/b')]",
    ],
)
def test_one_whose_files_are_more_than_their_bytes_runs_again(submit, source):
    assert resumed(submit, source) == [True, 1]


# In shared memory, a write to a page that is already mapped moves no time.
@pytest.mark.known_bug("the write is lost")
def test_so_does_one_that_writes_through_a_memory_map(submit):
    source = """
import mmap
P('/tmp/work/table').write_text('0')
sys.table = mmap.mmap(os.open('/tmp/work/table', os.O_RDWR), 0)
sys.table[0:1] = b'0'
def work(): sys.table[0:1] = b'1'
"""
    assert resumed(submit, source)[0], "the write is lost"
