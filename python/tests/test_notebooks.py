"""Notebooks as jobs."""

import json
import os
import subprocess

import nbformat
import pytest
from cluster import PATIENCE_S, Cluster, Runner, eventually
from nbformat import v4
from notebooks import executed, shown, write_notebook
from releases import build, run, unpack
from script_runs import PRELUDE, angles, confirmed, finished, job_of, printed

import reprise

MEASURE = (
    "session = client.session('quantum')\ndef ones(t): return session.run(RABI, inputs={'theta': t}).counts.get('1', 0)"
)


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    own = Cluster(binary, tmp_path_factory.mktemp("notebooks") / "grid", runners=1, settings="files_mib = 40\n")
    with Runner(own, "runner-1", "--cores=4", "--memory=16G"):
        yield own
    own.stop()


@pytest.fixture
def run_cells(scripts):
    return lambda *cells: finished(scripts.start(write_notebook(scripts.folder / "é 1.ipynb", *cells)))


@pytest.fixture
def book(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(cluster.binary))
    return lambda *cells: tmp_path / write_notebook(tmp_path / "a.ipynb", *cells)


def rerun(cluster, *arguments) -> dict:
    command = [cluster.binary, "rerun", "--json", *map(str, arguments)]
    done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S)
    return json.loads(done.stdout.splitlines()[-1])


def test_cells_run_as_in_jupyter_and_rerun_from_evidence(run_cells, scripts, client, cluster, tmp_path):
    (scripts.folder / "lab.py").write_text("SCALE = 4")
    (scripts.folder / "first.py").write_text("RAN = 5")
    cells = {
        "%matplotlib widget\nimport asyncio, sys, lab\nimport matplotlib.pyplot as plt\n" + PRELUDE + MEASURE: [],
        "points = [ones(0), ones(3)]\nreprise.emit('rises', points[0] < points[1])\nplt.plot(points);": ["png"],
        "!echo {lab.SCALE}\nsaid = !echo é\nsaid": ["4\n", "['é']"],
        "print(1, end=''); display(2); print(3, file=sys.stderr); print(4)": ["1", "2", "4\n", "3\n"],
        "task = asyncio.create_task(asyncio.sleep(0.01, 7))": [],
        "await task": ["7"],
        "%%capture caught\nprint(1)\n!echo 2": [],
        "caught.stdout": ["'1\\n2\\n'"],
        "%run first.py\nplt.close()\nRAN": ["5"],
        "handle = display(1, display_id=True)\nlen?": ["2"],
        "from IPython.display import clear_output\nprint(1); clear_output(True); print(2); handle.update(2)": ["2\n"],
        "import os\nos.write(1, b'compiled\\n');": ["compiled\n"],
    }
    ran = run_cells(v4.new_markdown_cell("# Fit"), *cells, "", "%time x = object()\nx")
    job = client.job(ran.job)
    assert (ran.state, ran.report["result"], ran.report["spec"]["name"]) == ("succeeded", {"rises": True}, "é 1")
    *outputs, empty, (timing, _) = shown(job)
    assert (outputs, empty, "Wall time" in timing) == (list(cells.values()), [], True)
    assert [cell.execution_count for cell in executed(job)] == [*range(1, 13), None, 13]
    assert sorted(each.name for each in scripts.folder.iterdir() if each.is_file()) == [
        "first.py",
        "lab.py",
        "é 1.ipynb",
    ]

    cluster.cli("export", job.id, "--out", evidence := tmp_path / "a.evidence")
    again = rerun(cluster, evidence, "--outputs", tmp_path / "out")  # It is another's, and so in a sandbox.
    assert (again["state"], again["differs"], again["commands_matched"]) == ("succeeded", "", 2)
    assert "image/png" in (tmp_path / "out" / "é 1.executed.ipynb").read_text()


def test_a_rerun_tells_of_another_plot_or_value_and_a_continuation_borrows(run_cells, scripts, client, cluster, user):
    ran = run_cells(PRELUDE + MEASURE, "ones(1) * 0")
    fixed = scripts.folder / write_notebook(scripts.folder / "b.ipynb", PRELUDE + MEASURE, "ones(1) * 0 + 1")
    assert "other values" in rerun(cluster, ran.job, "--program", fixed)["differs"]
    write_notebook(fixed, PRELUDE + MEASURE, "ones(1) * 0 + 1", "ones(2);")
    next_one = rerun(cluster, ran.job, "--program", fixed, "--continue", "--no-sandbox", "--as", user)["job"]
    assert (shown(client.job(next_one)), angles(client, next_one)) == ([[], ["1"], []], [2])


@pytest.mark.parametrize(
    ("cell", "error"),
    [
        ("{}[1]", "KeyError"),
        ("%time {}[1]", "KeyError"),
        ("%%capture\n{}[1]", "KeyError"),
        ("%run missing.py", "Exception"),
        ("%run bad.py", "ZeroDivisionError"),
        ("%%bash\nexit 3", "CalledProcessError"),
        ("%no_such_magic", "UsageError"),
        ("def (", "SyntaxError"),
        ("input()", "EOFError"),
        ("exit(3)", "SystemExit"),
        ("import os; os._exit(3)", "JobEnded"),
    ],
)
def test_a_failed_cell_fails_the_job_and_is_in_the_copy(run_cells, scripts, client, cell, error):
    (scripts.folder / "bad.py").write_text("1 / 0")
    ran = run_cells("6 * 7", cell, "print('never')")
    first, failed, never = shown(client.job(ran.job))
    assert (ran.state, first, failed[-1], never) == ("failed", ["42"], error, [])


def test_a_traceback_names_the_cell_and_its_line(run_cells):
    ran = run_cells("%%time\ndef fit():\n    return {}[1]", v4.new_code_cell("\n\nfit()"))
    assert 'é 1.ipynb[2]", line 3, in <module>\n    fit()' in ran.stderr
    assert 'é 1.ipynb[1]", line 3, in fit\n    return {}[1]' in ran.stderr


def test_a_notebook_as_people_save_it(scripts, client):
    old = v4.new_code_cell("import asyncio\nasyncio.run(asyncio.sleep(0, 1))", execution_count=9)
    old.outputs = [v4.new_output("stream", text="old " * 2_000_000)]
    skipped = v4.new_code_cell("1 / 0", metadata={"tags": ["skip-execution"]}, outputs=old.outputs)
    raising = v4.new_code_cell("1 / 0", metadata={"tags": ["raises-exception"]})
    path = scripts.folder / "A.IPYNB"
    write_notebook(path, old, v4.new_raw_cell("raw"), skipped, raising, "x = 1\r\nx", "exit()", "1 / 0")
    path.write_bytes(content := b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    ran = finished(scripts.start(path.name))
    assert (ran.state, shown(client.job(ran.job))) == ("succeeded", [["1"], [], ["ZeroDivisionError"], ["1"], [], []])
    assert path.read_bytes() == content


@pytest.mark.parametrize(
    "text",
    [
        '{"nbformat": 4, "cells": [{"cell_type": "code", "source": ["%autosave 5\\n", "6 * 7"]}]}',
        nbformat.writes(nbformat.convert(v4.new_notebook(cells=[v4.new_code_cell("6 * 7")]), 3)),
    ],
    ids=["bare", "format 3"],
)
def test_a_bare_or_old_notebook_gives_a_valid_copy(scripts, client, text):
    (scripts.folder / "a.ipynb").write_text(text)
    assert shown(client.job(finished(scripts.start("a.ipynb")).job)) == [["42"]]


STEPS = """
%%time
@reprise.step
def heavy():
    print("heavy")
    with open(notes / "calls", "a") as calls: calls.write("h")
    return ones(1) * 0 + SCALE

@reprise.step
def drawing():
    display(SCALE)
"""


def test_a_resumes_copy_has_what_skipped_steps_printed_and_all_that_steps_showed(run_cells, scripts, client):
    first = run_cells(PRELUDE + MEASURE + "\nSCALE = 2", STEPS, "heavy()", "drawing()", "ones(2); crash()", "ones(3);")
    job = client.job(first.job)
    assert (first.state, list(job.outputs)) == ("interrupted", [])
    (scripts.folder / "é 1.ipynb").write_text("{}")  # Jupyter has saved it meanwhile.
    assert scripts.resume(job.id).state == "succeeded"
    assert shown(job)[2:] == [["heavy\n", "2"], ["2"], [], []]
    assert (angles(client, job.id), printed(client, job.id).count("heavy")) == ([1, 2, 3], 1)
    assert (scripts.notes / "calls").read_text() == "h"


def test_a_step_of_a_timed_cell_runs_again_if_its_variable_differs(run_cells, scripts, client):
    step = "%%time\n@reprise.step\ndef read(): return LEVEL"
    first = run_cells(
        PRELUDE, "LEVEL = len(os.listdir(notes))", step, "level = read(); reprise.now(); crash()", "level"
    )
    assert scripts.resume(first.job).state == "succeeded"
    assert shown(client.job(first.job))[-1] == ["1"]


def test_what_a_step_prints_is_captured_in_a_resume_too(run_cells, scripts, client):
    steps = "@reprise.step\ndef says(): print('found')\n@reprise.step\ndef quiet(): return 1"
    first = run_cells(PRELUDE, steps, "%%capture kept\nsays(); quiet()", "reprise.now(); crash()", "kept.stdout")
    assert "step says again" in first.stderr and "step quiet" not in first.stderr
    assert scripts.resume(first.job).state == "succeeded"
    assert shown(client.job(first.job))[-1] == [repr("found\n")]


def test_so_is_what_it_displays(run_cells, scripts, client):
    step = "@reprise.step\ndef shows(): display(1)"
    first = run_cells(PRELUDE, step, "%%capture kept\nshows()", "reprise.now(); crash()", "len(kept.outputs)")
    assert scripts.resume(first.job).state == "succeeded"
    assert shown(client.job(first.job))[-1] == ["1"]


def test_a_runner_keeps_the_copy_beside_other_files_for_those_who_may_read_the_job(book, client, cluster):
    path = book(
        "import reprise\ndef twice(x): return 2 * x", "open('a.txt', 'w').write('x')", "reprise.map(twice, [1, 2])"
    )
    job = client.submit(path, readable_by=["bob"], await_runner=True)
    assert job.wait(PATIENCE_S).state == "succeeded"
    with reprise.connect(cluster.config, user="bob") as bob, reprise.connect(cluster.config, user="eve") as eve:
        assert (shown(bob.job(job.id)), sorted(job.outputs)) == ([[], ["1"], ["[2, 4]"]], ["a.executed.ipynb", "a.txt"])
        with pytest.raises(reprise.RepriseError):
            shown(eve.job(job.id))
    assert (job.status().warnings, rerun(cluster, job.id)["differs"]) == ((), "")


def test_each_item_of_an_array_has_its_own_copy(book, client):
    array = client.map(
        book("import sys, reprise\nreprise.set_result(sys.argv[1])\nsys.argv[1]"),
        [{"n": 1}, {"n": 2}],
        await_runner=True,
    )
    assert array.results(timeout=PATIENCE_S) == ["--n=1", "--n=2"]
    assert [shown(client.job(each.id)) for each in array.runs()] == [[["'--n=1'"]], [["'--n=2'"]]]


def test_a_notebook_that_passes_a_limit_or_is_cancelled_keeps_its_copy(book, client):
    greedy = client.submit(
        book("6 * 7", "import time\nheld = b'x' * (400 << 20)\ntime.sleep(60)"), memory=300, await_runner=True
    )
    assert (greedy.wait(PATIENCE_S).state, shown(greedy)) == ("failed", [["42"], ["JobEnded"]])
    slow = client.submit(book("6 * 7", "import time\nprint('waits')\ntime.sleep(600)"))
    eventually(slow.output)
    slow.cancel()
    eventually(lambda: list(client.job(slow.id).outputs))
    assert shown(client.job(slow.id)) == [["42"], ["waits\n", "JobEnded"]]


def test_one_that_is_cancelled_under_run_leaves_its_copy_in_the_folder(scripts, client):
    command = scripts.start(
        write_notebook(scripts.folder / "a.ipynb", "6 * 7", "import time\nprint(1)\ntime.sleep(600)")
    )
    job = client.job(job_of(command))
    eventually(job.output)
    job.cancel()
    assert f"job-{job.id}-a.executed.ipynb" in finished(command).stderr
    cells = json.loads((scripts.folder / f"job-{job.id}-a.executed.ipynb").read_text())["cells"]
    assert [[each["output_type"] for each in cell["outputs"]] for cell in cells if "outputs" in cell] == [
        ["execute_result"],
        ["stream", "error"],
    ]


def test_a_copy_beyond_the_quota_is_named_and_the_job_stands(run_cells, client):
    ran = run_cells("import os\ndisplay({'text/plain': os.urandom(25 << 20).hex()}, raw=True)")
    (warning,) = confirmed(client.job(ran.job)).warnings
    assert ran.state == "succeeded" and "executed.ipynb" in warning and "files_mib" in warning


def test_the_last_release_never_gets_to_run_a_notebook(book, binary, tmp_path):
    released, path = build(unpack("00ee13eb", tmp_path)), book("print('ran')")
    folder = ["--dir", tmp_path / "grid"]
    environment = os.environ | {"REPRISE_CONFIG": str(tmp_path / "grid" / "client.json")}

    def said(*command) -> str:
        done = subprocess.run(list(map(str, command)), cwd=tmp_path, env=environment, capture_output=True, text=True)
        return done.stdout + done.stderr

    run(released, "up", *folder, "--detach")
    try:
        assert all("cluster finalize" in said(binary, verb, path) for verb in ("run", "submit"))
        run(released, "down", *folder)
        run(binary, "up", *folder, "--detach")
        eventually(lambda: "in force" in said(binary, "cluster", "finalize"))
        job = json.loads(said(binary, "submit", path, "--env=none", "--await-runner", "--json").splitlines()[0])["job"]
        assert "use a later release" in said(released, "run", "--resume", job)
        assert "ran\n" in said(binary, "run", "--resume", job)
    finally:
        run(binary, "down", *folder)
