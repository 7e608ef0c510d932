"""A resume loses none of the rows that a script adds to a file outside its folders, and makes none up."""

import os
import tempfile

import pytest
from script_runs import confirmed

TABLE = """
import multiprocessing, threading
from concurrent.futures import ThreadPoolExecutor
table = notes / "rows"
def add(row):
    with table.open("a") as file: print(row, file=file)
"""


@pytest.mark.parametrize(("row", "wanted"), [("n / 10", "0.0 0.1 0.2 0.3"), ("'ok'", "ok ok ok ok")])
def test_a_script_that_skips_finished_work_loses_no_row(scripts, row, wanted):
    source = f"""
def work(n): n == 2 and crash(), add({row}), (notes / f"done-{{n}}").touch()
with ThreadPoolExecutor(1) as pool: [*pool.map(work, [n for n in range(4) if not (notes / f"done-{{n}}").exists()])]
"""
    scripts.to_the_end(TABLE + source)
    assert (scripts.notes / "rows").read_text().split() == wanted.split()


def test_nor_does_one_that_begins_its_table_anew_and_adds_equal_rows_in_another_order(scripts):
    source = """
table.write_text("")
first, has_added = int((notes / "once").exists()), threading.Event()
def work(n): n == first or has_added.wait(), add("hit"), has_added.set()
with ThreadPoolExecutor(2) as pool: [*pool.map(work, range(2))]
crash()
"""
    scripts.to_the_end(TABLE + source)
    assert (scripts.notes / "rows").read_text() == "hit\nhit\n"


def test_rows_that_a_skipped_step_has_removed_stay_away(scripts):
    source = """
table.unlink(missing_ok=True)
@reprise.step
def solve(n): add(n); text = table.read_text(); table.unlink(); return text.split()
print(solve(0), client.devices() and crash() or None, solve(1))
"""
    assert scripts.to_the_end(TABLE + source)[-1].lines == ["['0'] None ['1']"]


def test_a_forked_process_does_not_write_out_its_parents_rows(scripts):
    source = """
file = table.open("a")
os.register_at_fork(after_in_child=lambda: file.write("buffered\\n"))  # As a thread may, just before the fork.
with multiprocessing.get_context("fork").Pool(1) as pool: pool.map(abs, [1])
"""
    scripts.to_the_end(TABLE + source)
    assert (scripts.notes / "rows").read_text() == ""


@pytest.mark.skipif(not os.access("/dev/shm", os.W_OK), reason="needs /dev/shm")
def test_a_resume_warns_of_rows_in_memory_too(scripts):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        source = f"table = pathlib.Path({scratch!r}, 'rows'); add(1), client.devices(), crash()"
        assert "may repeat lines" in scripts.to_the_end(TABLE + source)[-1].stderr


@pytest.mark.known_bug("the log stops the resume")
def test_a_log_behind_a_link_stops_no_resume(scripts, elsewhere):
    (scripts.folder / "out").symlink_to(elsewhere)
    source = "import logging; logging.basicConfig(filename='out/progress')\n"
    last = scripts.resume(scripts.run(source + "logging.warning('begins'), client.devices(), crash()").job)
    assert "behind a link;" not in last.stderr, "the log stops the resume"
    assert last.state == "succeeded"


@pytest.mark.parametrize("use", ["print(open('out/run.log').read())", "os.system('wc -l out/run.log')"])
def test_no_result_rests_on_the_repeated_lines_of_a_log_behind_a_link(scripts, elsewhere, use):
    (scripts.folder / "out").symlink_to(elsewhere)
    source = "print(1, file=open('out/run.log', 'a'), flush=True), client.devices(), crash()\n"
    last = scripts.resume(scripts.run(source + use).job)
    assert (last.state, last.lines) == ("interrupted", []) and "behind a link" in last.stderr


def test_the_status_names_a_table_that_may_have_rows_twice(client, scripts):
    job = scripts.to_the_end(TABLE + "add(1), client.devices(), crash()")[-1].job
    (warning,) = confirmed(client.job(job)).warnings
    assert f'{scripts.notes}/rows" may have lines twice' in warning


@pytest.mark.known_bug("the rows are lost")
def test_a_table_that_the_script_begins_anew_gets_the_rows_of_its_saved_steps(scripts):
    source = "table.write_text(''), reprise.step(add)(0), client.devices(), crash(), reprise.step(add)(1)"
    scripts.to_the_end(TABLE + source)
    assert (scripts.notes / "rows").read_text() == "0\n1\n", "the rows are lost"
