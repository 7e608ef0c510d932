"""Each line that a script adds to a file outside its folders gets there once."""

import re
import tempfile
from pathlib import Path

import pytest

# `turn` makes a request, and crashes in the second and fourth rounds.
ROUNDS = """
import csv, logging, time
from concurrent.futures import ProcessPoolExecutor
table = pathlib.Path({table!r})
def add(*row):
    with table.open("a") as file: print(*row, file=file)
def turn(n): client.devices(), n in (1, 3) and crash(n)
"""
COUNTED = "0\n1\n2\n3\n4\n"
SCRIPTS = {
    "opened for each": ("for n in range(5): add(n), turn(n)", COUNTED),
    "kept open": ("file = table.open('a')\nfor n in range(5): csv.writer(file).writerow([n]), turn(n)", COUNTED),
    "without requests": ("for n in range(5): add(n), n in (1, 3) and crash(n)", COUNTED),
    "all alike": ("for n in range(5): add('x'), n in (1, 3) and crash(n)", "x\n" * 5),
    "with a header": ("table.exists() or add('n')\nfor n in range(5): add(n), turn(n)", "n\n" + COUNTED),
    "begun anew": ("table.write_text('n\\n')\nfor n in range(5): add(n), turn(n)", "n\n" + COUNTED),
    "by steps": ("for n in range(5): reprise.step(add)('x'), add(n), turn(n)", re.sub(r"(\d)", r"x\n\1", COUNTED)),
    "anew, by steps": ("table.write_text('n\\n')\nfor n in range(5): reprise.step(add)(n), turn(n)", "n\n" + COUNTED),
    "anew, by steps of which nothing is kept": (
        "from reprise._script.rows import rows; rows._room = 0\n"
        "table.write_text('n\\n')\nfor n in range(5): reprise.step(add)(n), turn(n)",
        "n\n" + COUNTED,
    ),
    "in a step that is cut off": ("reprise.step(lambda: [(add(n), turn(n)) for n in range(5)])()", COUNTED),
    "by a pool": (
        "with ProcessPoolExecutor(2) as it: [(it.submit(add, n).result(), turn(n)) for n in range(5)]",
        COUNTED,
    ),
    "with times": ("for n in range(5): add(n, time.time()), turn(n)", COUNTED),
    "as a log": (
        "logging.basicConfig(filename=table, format='%(message)s %(asctime)s')\n"
        "for n in range(5): logging.error(n), turn(n)",
        COUNTED,
    ),
    "read after each": ("for n in range(5): add(n), table.read_text(), turn(n)", COUNTED),
    "as far as they lack": (
        "table.exists() or table.touch()\n"
        "for n in range(table.read_text().count('x'), 5): add('x'), n in (1, 3) and crash(n)",
        "x\n" * 5,
    ),
}


def rows_of(table: Path) -> str:
    return re.sub(r" .*", "", table.read_text())


@pytest.mark.parametrize("how", SCRIPTS)
def test_a_resume_adds_each_row_once(scripts, how):
    source, wanted = SCRIPTS[how]
    runs = scripts.to_the_end(ROUNDS.format(table=str(table := scripts.notes / "rows")) + source)
    assert len(runs) == 3 and rows_of(table) == wanted


def test_rows_that_only_begin_like_the_earlier_ones_are_all_added(scripts):
    table = scripts.notes / "rows"
    source = "for n in '013' if (notes / 'once').exists() else '012': add(n)\ncrash()"
    last = scripts.to_the_end(ROUNDS.format(table=str(table)) + source)[-1]
    assert table.read_text().split() == [*"012013"] and "may repeat lines" in last.stderr


@pytest.mark.parametrize("where", ["behind a link", "in memory"])
def test_anothers_rows_stay_and_removed_ones_come_again(scripts, where):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if where == "in memory" else scripts.notes) as scratch:
        (scripts.folder / "out").symlink_to(scratch)
        table = Path(scratch, "rows")
        job = scripts.run(ROUNDS.format(table="out/rows") + SCRIPTS["opened for each"][0]).job
        table.write_text("0\n")
        scripts.resume(job)
        table.write_text(table.read_text() + "hers\n")
        assert (scripts.resume(job).state, table.read_text()) == ("succeeded", "0\n1\n2\n3\nhers\n4\n")


@pytest.mark.known_bug("rows are lost")
def test_a_script_that_skips_finished_work_loses_no_row_that_is_like_an_old_one(scripts):
    source = (
        "for n in range(4):\n"
        "    if not (done := notes / f'done-{n}').exists(): add('ok'), done.touch(), n == 1 and crash()"
    )
    scripts.to_the_end(ROUNDS.format(table=str(table := scripts.notes / "rows")) + source)
    assert table.read_text() == "ok\n" * 4, "rows are lost"
