"""`reprise rerun --pdb`. The operator reruns a researcher's script, and so does it in a sandbox."""

import colorsys
import json
import re
import subprocess
import termios
import time
from functools import partial

import pexpect
import pytest
from cluster import PATIENCE_S
from notebooks import write_notebook
from script_runs import PRELUDE, PRELUDE_LINES, finished

MEASURE = """\
session = client.session("quantum")
def ones(t): return session.run(RABI, inputs={"theta": t}).counts.get("1", 0)
"""
BEFORE = PRELUDE_LINES + MEASURE.count("\n")


@pytest.fixture
def debug(cluster):
    """Returns what the debugger said to each command that said anything, the rerun's report, and all that was shown."""

    def debug(job, typed: str, *flags) -> tuple[list[str], dict, str]:
        command = [cluster.binary, "rerun", "--json", *map(str, (job, *(flags or ["--pdb"])))]
        done = subprocess.run(
            command, input=typed, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
        )
        said = re.findall(r"^\(Pdb\) p .*\n(.*)", done.stdout, re.MULTILINE)
        return said, json.loads(done.stdout.splitlines()[-1]), done.stdout + done.stderr

    return debug


def test_a_breakpoint_is_passed_in_the_job_and_stops_its_rerun(scripts, debug, cluster, tmp_path):
    ran = scripts.run(
        MEASURE
        + "def fit(angle):\n    count = ones(angle)\n    breakpoint()\n    return count\n"
        + "print(fit(1)); import pdb; pdb.set_trace()\nprint(fit(2))"
    )
    assert ran.state == "succeeded" and f"rerun {ran.job} --pdb" in ran.stderr
    cluster.cli("export", ran.job, "--out", evidence := tmp_path / "a.evidence")
    for source in ran.job, evidence:
        typed = "p count\nprint('aside')\np ones(5)\nc\np fit.__name__\nc\r\np angle, count\n"
        (count, refused, name, last), report, _ = debug(source, typed)
        assert (count, name, last) == (ran.lines[0], "'fit'", f"(2, {ran.lines[1]})") and "cannot make one" in refused
        assert (report["state"], report["differs"]) == ("succeeded", "")
    _, report, shown = debug(ran.job, "count = -7\nc\nq\n")
    assert "\n-7\n" in shown and (report["state"], report["error"]) == ("stopped", "the debugger was quit")


def test_it_stops_at_the_exception_in_the_scripts_own_frame_also_within_a_step(scripts, debug):
    step = "import json\n@reprise.step\ndef fit(angle):\n    print(count := ones(angle))\n    json.loads('{')\nfit(1)"
    ran = scripts.run(MEASURE + step)
    said, report, _ = debug(ran.job, "p angle, count\nup\np fit.__name__\nq\n")
    assert (said, report["state"], report["differs"]) == ([f"(1, {ran.lines[0]})", "'fit'"], "failed", "")


def test_a_step_runs_again_only_for_a_stop_and_still_gives_its_recorded_result(scripts, debug):
    source = "import time\n@reprise.step\ndef fit(angle):\n    count = ones(angle)\n    return time.time()\n"
    ran = scripts.run(MEASURE + source + "for n in range(3):\n    print(fit(n))")
    for flags, typed, angles, computed in [
        (["--pdb"], "p n\n", ["2"], 0),
        (["--at-command", 2], "up\np angle\nc\n", ["1"], 1),
        (["--at-line", BEFORE + 5], "p angle\nc\np angle\n", ["0", "1"], 2),
        (["--at-line", f"main.py:{BEFORE + 7}, n == 2"], "s\nn\np angle\nc\n", ["2"], 1),
    ]:
        said, report, shown = debug(ran.job, typed, *flags)
        assert (said, report["differs"]) == (angles, ""), shown
        assert shown.count("runs again, for the debugger") == min(computed, 1)


def test_what_such_a_step_stores_gives_way_to_what_it_stored_in_the_job(scripts, debug):
    ran = scripts.run("found = {}\n@reprise.step\ndef fit():\n    found['x'] = os.urandom(8)\nfit()\nprint(found)")
    stops = "--at-line", PRELUDE_LINES + 4, "--at-line", PRELUDE_LINES + 6
    said, _, shown = debug(ran.job, "c\np found\nc\n", *stops)
    assert said == ran.lines, shown


def test_a_line_of_a_package_stops_within_a_step(scripts, debug):
    ran = scripts.run("import colorsys\n@reprise.step\ndef hue(): return colorsys.rgb_to_hsv(0.25, 0, 0)\nprint(hue())")
    line = colorsys.rgb_to_hsv.__code__.co_firstlineno + 1
    said, report, shown = debug(ran.job, "p r\nc\n", "--at-line", f"colorsys.py:{line}")
    assert (said, report["differs"]) == (["0.25"], ""), shown


def test_so_does_a_packages_own_breakpoint_in_a_step_within_a_step(scripts, debug):
    source = """
        import sys, types
        sys.modules["probe"] = probe = types.ModuleType("probe")
        probe.__file__ = "/site-packages/probe.py"
        exec(compile("def look(depth):\\n    break" + "point()\\n    return 1", probe.__file__, "exec"), vars(probe))
        @reprise.step
        def inner(): return probe.look(7)
        @reprise.step
        def outer(): return [inner(), crash()][0]
        print(outer())
    """
    said, report, shown = debug(scripts.to_the_end(source)[0].job, "p depth\nc\n")
    assert (said, report["differs"]) == (["7"], ""), shown


def test_a_command_has_the_number_that_commands_shows(scripts, debug, client, cluster):
    source = """
from concurrent.futures import ThreadPoolExecutor
def scan(first):
    with client.session("quantum") as own:
        own.submit([reprise.Command(RABI, inputs={"theta": first + n}) for n in range(3)]).result()
with ThreadPoolExecutor(3) as pool:
    list(pool.map(scan, [10, 20, 30]))
"""
    ran = scripts.run(source)
    for command in list(client.job(ran.job).commands())[::4]:
        first, n = divmod(int(command.request["inputs"]["theta"]), 10)
        said, _, shown = debug(ran.job, "p first\nc\n", "--at-command", command.id)
        assert said == [str(10 * first)] and f"number {n + 1} of a batch of 3" in shown
    assert "no command 10" in debug(ran.job, "", "--at-command", 10)[1]["error"]
    assert "--at-line 999" in debug(ran.job, "", "--at-line", 999)[1]["error"]


def test_commands_shows_the_counts_that_the_script_got(scripts, client, cluster):
    source = """
import json
from qiskit import QuantumCircuit
from reprise.qiskit import Sampler, get_backend
circuit = QuantumCircuit(5); circuit.h([0, 4]); circuit.x(1); circuit.measure_all()
print(json.dumps(Sampler(get_backend()).run([circuit]).result()[0].data.meas.get_counts()))
for stream in False, True:
    print(json.dumps(client.session("quantum").run(RABI, inputs={"theta": 1}, shots=50, stream=stream).counts))
"""
    ran = scripts.run(source)
    got = list(map(json.loads, ran.lines))
    assert [each.counts for each in client.job(ran.job).commands()] == [[each] for each in got]
    assert json.loads(cluster.cli("commands", ran.job, "--json").splitlines()[0])["streamed"][0]["counts"] == got[0]
    assert list(map(json.loads, re.findall(r"shots: (.*)", cluster.cli("commands", ran.job)))) == got[::2]


def test_it_stops_where_the_record_ends(scripts, debug):
    ran = scripts.run(MEASURE + "for angle in range(3):\n    ones(angle); reprise.now()\n    if angle == 1: crash()")
    said, report, _ = debug(ran.job, "p angle\nc\n")
    assert (said, report["state"]) == (["2"], "stopped") and "the record has no answer" in report["error"]


def test_threads_and_processes_stop_one_at_a_time(scripts, debug):
    source = """
import multiprocessing, threading
from concurrent.futures import ThreadPoolExecutor
def work(n):
    breakpoint()
def fail(n):
    raise ValueError(n)
with ThreadPoolExecutor(3) as threads:
    list(threads.map(work, range(3)))
with multiprocessing.Pool(2) as processes:
    processes.map(work, [3, 4])
(thread := threading.Thread(target=fail, args=[5])).start()
thread.join()
"""
    said, report, _ = debug(scripts.run(source).job, "p n\np n\nc\n" * 6)
    assert (said[::2] == said[1::2], sorted(said[::2]), report["state"]) == (True, list("012345"), "succeeded")


def test_a_module_may_have_the_name_of_one_of_pdbs(scripts, debug):
    (scripts.folder / "code.py").write_text("DISTANCE = 3")
    assert debug(scripts.run("import code\nbreakpoint()").job, "p code.DISTANCE\n")[0] == ["3"]


def test_a_script_in_a_folder_like_a_librarys_has_its_traceback(scripts):
    scripts.folder = scripts.folder.rename(scripts.folder.with_name("lab-packages"))
    assert "in <module>" in scripts.run("1 / 0").stderr


def test_a_notebook_stops_in_its_cells(scripts, debug):
    cells = PRELUDE + MEASURE, "%%time\na = 1\nb = ones(1) * 0\nc = 3", "d = 4\nbreakpoint()", "def f(e): 1 / 0\nf(5)"
    ran = finished(scripts.start(write_notebook(scripts.folder / "a.ipynb", *cells)))
    typed = "p 'b' in dir()\nc\np b\nn\np 'd' in dir()\nc\np d\nc\np e\n"
    said, report, shown = debug(ran.job, typed, "--at-line", "2:4", "--at-command", 1)
    assert (said, report["differs"]) == (["False", "0", "False", "4", "5"], ""), shown
    assert "a.ipynb[2](4)<module>()\n-> c = 3" in shown
    assert "has no code in cell 9" in debug(ran.job, "", "--at-line", "9:1")[1]["error"]
    assert "cell 3 ends at line 2" in debug(ran.job, "", "--at-line", "3:3")[1]["error"]


WAITING = """
import asyncio, time
from concurrent.futures import ThreadPoolExecutor
def work(level):
    breakpoint()
async def slow():
    began = time.time(); work(8); await asyncio.sleep(0.01)
    return time.time() - began < 2
with ThreadPoolExecutor() as pool:
    pool.submit(work, 7).result(timeout=2)
print(asyncio.run(asyncio.wait_for(slow(), 2)))
"""


def test_a_person_at_a_terminal_edits_lines_and_outwaits_the_scripts_timeouts(scripts, cluster):
    job = scripts.run(WAITING).job
    start = partial(pexpect.spawn, str(cluster.binary), env=cluster.environment, encoding="utf-8", timeout=PATIENCE_S)
    terminal = start(["rerun", str(job), "--pdb"])

    def answer(keys: str, prompt: str = "(Pdb) ") -> str:
        terminal.send(keys)
        terminal.expect_exact("\n" + prompt)
        return terminal.before

    answer("")
    assert "\n42" in answer("p 6 * leveX\x7fl\r") and "\n42" in answer("\x1b[A\r")
    assert "\n7" in answer("nonsense\x03p level\r")
    assert "\x1b]" not in answer("print('\\x1b]0;title')\r")
    answer("interact\r", ">>> ")
    assert "\n14" in answer("2 * level\r", ">>> ")
    answer("\x04")
    time.sleep(2.2)
    answer("c\r")
    time.sleep(2.2)
    terminal.send("c\r")
    terminal.expect_exact("its output, result and ending are the job's")
    assert terminal.wait() == 0

    terminal = start(["rerun", str(job), "--pdb"])
    answer("")
    terminal.kill(15)
    terminal.expect("reprise: ")
    assert termios.tcgetattr(terminal.child_fd)[3] & termios.ECHO


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_line_is_stopped_at_in_a_worker_that_was_not_forked(scripts, debug, method):
    ran = scripts.run(f"""
        import multiprocessing
        def square(n):
            return n * n
        if __name__ == "__main__":
            with multiprocessing.get_context({method!r}).Pool(1) as pool: print(pool.map(square, [2, 3]))
    """)
    said, report, shown = debug(ran.job, "p n\nc\np n\nc\n", "--at-line", PRELUDE_LINES + 3)
    assert (said, report["state"]) == (["2", "3"], "succeeded") and "made no stop" not in shown
