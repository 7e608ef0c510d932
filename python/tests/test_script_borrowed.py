"""A resume copies a colleague's large file only if its script might move it."""

import os
import shutil
from pathlib import Path

import pytest
from test_script_folders import HEAD, ran

SIZE = 257 << 20
PROTECTION = Path("/proc/sys/fs/protected_hardlinks")
pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("setpriv") or PROTECTION.read_text().strip() != "1",
    reason="only root can make a colleague's file",
)


@pytest.fixture
def survey(scripts):
    """Root then has no more rights over the file than any user."""
    (path := scripts.folder / "data/survey").parent.mkdir()
    path.write_text("theirs")
    os.truncate(path, SIZE), os.chown(path, 1234, 1234), path.chmod(0o644)
    scripts._command[:0] = ["setpriv", "--bounding-set=-fowner,-dac_override,-dac_read_search"]
    return path


def test_one_that_is_only_read_is_not_copied(scripts, survey):
    source = "add(1), stop(), stop(2), print(open('data/survey').read(6), os.stat('data/survey').st_uid != os.getuid())"
    assert scripts.to_the_end(HEAD + source)[-1].lines == ["theirs True"]
    left = [each.name for each in scripts.folder.rglob("*") if each.is_file() and each.name != "main.py"]
    assert (survey.stat().st_size, survey.stat().st_uid, left.count("survey")) == (SIZE, 1234, 1)


@pytest.mark.parametrize(
    ("move", "to"),
    [
        ("os.rename('data/survey', 'done')", "done"),
        ("reprise.step(os.rename)('data', 'done')", "done/survey"),
        ("subprocess.run('mv data/s* done', shell=True, check=True)", "done"),
    ],
)
def test_one_that_is_moved_has_its_bytes(scripts, survey, move, to):
    last = scripts.to_the_end(HEAD + f"add(1), stop(), {move}, stop(2), print(open({to!r}).read(6))")[-1]
    with (scripts.folder / to).open() as moved:
        assert (last.lines, moved.read(6), survey.exists()) == (["theirs"], "theirs", False)


def test_a_placeholder_that_compiled_code_has_moved_never_passes_for_it(scripts, survey):
    first = scripts.run(HEAD + "import ctypes; add(1), stop(), ctypes.CDLL(None).rename(b'data', b'done')")
    assert "another user's file" in scripts.resume(first.job).report["error"]
    assert survey.stat().st_size == SIZE and not (scripts.folder / "done").exists()


def test_a_step_whose_program_has_it_copied_has_not_written_it(scripts, survey):
    last = scripts.to_the_end(HEAD + "add(1), stop(), reprise.step(lambda: [ran(1), os.system('true')])(), stop(2)")[-1]
    assert (ran(scripts), survey.stat().st_uid) == (["1"], 1234) and "another user's" not in last.stderr
