"""A script goes on from its record after any crash."""

import os
import signal
import time

import pytest
from cluster import NODES, Cluster, eventually
from programs import BELL
from script_runs import PRELUDE_LINES, Scripts, angles, finished, job_of, logged, printed

import reprise

LOOP = """
    with client.session() as session:
        for n in range(6):
            print(n, session.run(RABI, {"theta": n}, shots=50).counts, flush=True)
            while n == 2 and not (notes / "go").exists():
                __import__("time").sleep(0.01)
"""


def states(client, job):
    return [(each["state"], each["incarnation"]) for each in logged(client, job, "script.state")]


def held_at_the_third_command(scripts):
    process = scripts.start(scripts.write(LOOP))
    job = job_of(process)
    for _ in range(3):
        process.stdout.readline()
    return process, job


def test_no_command_runs_twice_and_no_line_is_logged_twice(scripts, client):
    runs = scripts.to_the_end("""
        import time
        with client.session() as session:
            for n in range(3):
                batch = session.submit([reprise.Command(RABI, {"theta": n})])
                print("submitted at", time.time())
                reprise.emit("round", n)
                crash(f"before {n}")
                print(n, batch.result()[0].counts, end="")
                crash(f"after {n}")
                print(" done")
    """)
    job, last = runs[0].job, runs[-1]
    assert [run.state for run in runs] == ["interrupted"] * 6 + ["succeeded"]
    assert last.report["result"] == {"round": 2}
    assert angles(client, job) == [0, 1, 2]
    assert printed(client, job)[1::2] == last.lines[1::2] and len(printed(client, job)) == 6
    assert client.job(job).replay().identical


def test_a_resume_attaches_to_commands_in_flight(scripts, client):
    with client.book("alpha/q0", 600):
        first = scripts.run("""
            batch = client.session("alpha/q0").submit([reprise.Command(RABI, {"theta": n}) for n in range(3)])
            crash()
            print("waiting")
            print(len(batch.result()))
        """)
        second = scripts.start("--resume", first.job)
        assert second.stdout.readline() == "waiting\n"
    assert finished(second).lines == ["3"]
    assert angles(client, first.job) == [0, 1, 2]


def test_a_killed_command_ends_its_scripts_processes_and_frees_the_device(scripts, client):
    source = """
        import subprocess
        booking = client.book("alpha/q1", 600)
        print(booking.run(RABI, {"theta": 0}).device)
        if not (notes / "go").exists():
            subprocess.run(["sh", "-c", "exec sleep 600 > $NOTES/pipe"])
        print(booking.run(RABI, {"theta": 1}).device)
    """
    os.mkfifo(scripts.notes / "pipe")
    with scripts.start(scripts.write(source)) as process, (scripts.notes / "pipe").open() as pipe:
        job = job_of(process)
        process.kill()
        killed = time.monotonic()
        assert pipe.read() == ""
    eventually(lambda: not client.reservations(job=job))
    assert time.monotonic() - killed < 10
    (scripts.notes / "go").touch()
    assert scripts.resume(job).lines == ["alpha/q1"] * 2
    assert angles(client, job) == [0, 1]
    assert states(client, job) == [("running", 1), ("interrupted", 1), ("running", 2)]


def test_a_paused_incarnation_changes_nothing_once_another_has_begun(scripts, client):
    old, job = held_at_the_third_command(scripts)
    old.send_signal(signal.SIGSTOP)
    try:
        new = scripts.start("--resume", job)
        eventually(lambda: ("running", 2) in states(client, job))
        new.send_signal(signal.SIGSTOP)
        (scripts.notes / "go").touch()
    finally:
        old.send_signal(signal.SIGCONT)
    dismissed = finished(old)
    new.send_signal(signal.SIGCONT)
    assert "resumed elsewhere" in dismissed.report["error"]
    assert finished(new).lines == printed(client, job)
    assert angles(client, job) == [0, 1, 2, 3, 4, 5]


def test_ctrl_c_interrupts_and_cancel_ends(scripts, client):
    process, job = held_at_the_third_command(scripts)
    process.send_signal(signal.SIGINT)
    assert finished(process).state == "interrupted"
    process = scripts.start("--resume", job)
    process.stdout.readline()
    client.job(job).cancel()
    assert finished(process).state == scripts.resume(job).state == "cancelled"


def test_it_waits_out_an_outage(scripts, client, cluster):
    process, job = held_at_the_third_command(scripts)
    with cluster.killed(*NODES):
        (scripts.notes / "go").touch()
    assert finished(process).state == "succeeded"
    assert angles(client, job) == [0, 1, 2, 3, 4, 5]


def test_it_stops_at_the_first_difference_and_pays_nothing(scripts, client):
    first = scripts.run("""
        session = client.session()
        try:
            session.run(RABI, {"theta": 0.25 if (notes / "changed").exists() else 0.5})
        finally:
            session.run(RABI, {"theta": 1})
        crash()
    """)
    (scripts.notes / "changed").touch()
    stopped = scripts.resume(first.job)
    assert stopped.state == "interrupted"
    assert stopped.report["difference"]["asked"]["line"] == f"main.py:{PRELUDE_LINES + 3}"
    assert '"theta":0.5' in stopped.stderr and '"theta":0.25' in stopped.stderr
    (scripts.notes / "changed").unlink()
    assert scripts.resume(first.job).state == "succeeded"
    assert angles(client, first.job) == [0.5, 1]


def test_a_resume_that_fails_short_of_its_record_does_not_end_the_job(scripts):
    first = scripts.run("""
        if (notes / "elsewhere").exists():
            import a_package_that_is_not_installed
        reprise.now()
        crash()
    """)
    (scripts.notes / "elsewhere").touch()
    stopped = scripts.resume(first.job)
    assert stopped.state == "interrupted" and "ended before it reached main.py" in stopped.report["error"]


def test_a_step_is_skipped_and_leaves_generators_as_it_did(scripts, client):
    first, last = scripts.to_the_end("""
        import random, numpy as np
        rng, session = np.random.default_rng(), client.session()

        @reprise.step
        def heavy(matrix):
            with (notes / "calls").open("a") as calls:
                calls.write("x")
            print("inside", session.run(RABI, {"theta": rng.random()}).counts)
            return matrix * random.random() * np.random.random()

        print(heavy(np.ones((300, 300))).sum(), rng.random(), random.random(), np.random.random())
        session.run(RABI, {"theta": rng.random()})
        crash()
    """)
    assert first.lines == last.lines == printed(client, first.job)
    assert (scripts.notes / "calls").read_text() == "x"
    assert len(angles(client, first.job)) == 2


def test_a_resume_elsewhere_has_the_modules_inputs_and_arguments(scripts, tmp_path):
    (scripts.folder / "lib").mkdir()
    (scripts.folder / "lib" / "__init__.py").write_text("from .inner import (  # (one)\n    WORD,\n)\n")
    (scripts.folder / "lib" / "inner.py").write_bytes("\ufeffimport leaf\r\nWORD = leaf.WORD\r\n".encode())
    (scripts.folder / "leaf.py").write_text("WORD = 'größe'\n", encoding="utf-8")
    (scripts.folder / "private.py").write_text("")
    (data := tmp_path / "data 1.bin").write_bytes(os.urandom(3 << 20))
    source = """
        import sys, zlib, lib  # private is not one of them
        print(lib.WORD, sys.argv[1:], zlib.crc32(open(sys.argv[1], "rb").read()))
        crash()
        open("plot.txt", "w").close()
    """
    first = scripts.run(source, "--input", data, "--", data, "--json")
    names = {
        each["name"] for each in scripts.resume(first.job, scripts.notes).report["spec"]["args"]["script"]["files"]
    }
    assert names == {"main.py", "lib/__init__.py", "lib/inner.py", "leaf.py", "data 1.bin"}
    assert first.lines[0].startswith("größe ['data 1.bin', '--json']")
    assert [each.name for each in (scripts.notes / f"reprise-job-{first.job}").iterdir()] == ["plot.txt"]
    assert not list(scripts.folder.glob("reprise-job-*"))


def test_a_batch_of_many_messages_and_a_flood_of_lines_are_taken_whole(scripts, client):
    _, last = scripts.to_the_end("""
        print("\\n".join(map(str, range(20_000))))
        batch = client.session().submit(reprise.Command(RABI, {"theta": n}, 1, [[]] * 50_000) for n in range(30))
        crash()
        print(sum(len(each.label) for each in batch.result() if each.ok))
    """)
    assert printed(client, last.job) == [*map(str, range(20_000)), "1500000"]
    assert angles(client, last.job) == list(range(30))


def test_a_closed_session_gives_back_its_window_and_its_place(scripts, client):
    source = """
        with client.session("beta/q1") as session:
            session.run(RABI, {"theta": 0})
            waiting = client.session("beta/q1")
            batch = waiting.submit([reprise.Command(RABI, {"theta": 1})])
            waiting.cancel()
            batch.result()
        print("closed")
        reprise.sleep(600)
    """
    process = scripts.start(scripts.write(source))
    job = job_of(process)
    process.stdout.readline()
    with client.session("beta/q1") as other:
        other.run(BELL, timeout=4)
    assert not client.reservations(job=job) and not client.job(job).status().waiting_for
    process.terminate()
    assert finished(process).state == "interrupted"


def test_only_its_owner_can_write_to_a_scripts_record(scripts, client, cluster):
    job = scripts.run("crash()").job
    client.job(job).share("bob")
    with reprise.connect(cluster.config, user="bob") as bob, pytest.raises(reprise.ApiError, match="only its owner"):
        bob.job(job).send({"begin": True})
    with pytest.raises(reprise.ApiError, match="only its owner"):
        cluster.operator.job(job).send({"begin": True})


def test_a_job_that_a_recovery_set_back_is_not_resumed(cluster, user, tmp_path):
    grid = Cluster(cluster.binary, tmp_path / "grid")
    try:
        scripts = Scripts(grid, user, tmp_path)
        process = scripts.start(scripts.write("reprise.sleep(600)"))
        job = job_of(process)
        grid._kill(NODES)
        grid.start(*NODES, accept_loss=True)
        assert "recovered" in finished(process).report["error"]
        assert f"has set job {job} back" in scripts.resume(job).report["error"]
    finally:
        grid.stop()


def test_a_folder_of_many_inputs(scripts):
    (scripts.folder / "data").mkdir()
    for n in range(300):
        (scripts.folder / "data" / f"{n}.txt").write_text("x" * n)
    source = """
        print(sum(len(each.read_text()) for each in pathlib.Path("data").iterdir()))
        crash()
    """
    first = scripts.run(source, "--input", "data/")
    (scripts.folder / "data" / "7.txt").write_text("changed since")
    assert first.lines == scripts.resume(first.job).lines == [str(sum(range(300)))]


def test_too_large_an_input_starts_no_job(scripts, client):
    with (scripts.folder / "huge").open("wb") as huge:
        huge.truncate(1 << 40)
    assert "over the 256 GiB" in scripts.run("", "--input", "huge").report["error"]
    assert not list(client.jobs())


@pytest.mark.parametrize(
    ("last_line", "state", "error"),
    [
        ("1 / 0", "failed", "ZeroDivisionError"),
        ("raise SystemExit(3)", "failed", "status 3"),
        ("os._exit(4)", "failed", "status 4"),
        ("raise SystemExit('no data')", "failed", "no data"),
        ("os.kill(os.getpid(), 2)", "interrupted", "signal 2"),
        ("raise SystemExit", "succeeded", ""),
    ],
)
def test_the_state_tells_how_the_script_ended(scripts, last_line, state, error):
    run = scripts.run(f"reprise.set_result([1.5])\nwith client.session():\n    {last_line}")
    assert run.state == state and error in run.report["error"]
    assert run.report["result"] == ([1.5] if state == "succeeded" else None)
