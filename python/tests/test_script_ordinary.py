"""Ordinary scripts resume, though memory, folders and the turns of threads are others."""

import shutil

import pytest
from script_runs import angles, job_of, logged, printed


def test_a_step_runs_again_if_the_unset_part_of_an_array_differs(scripts, client):
    first, last = scripts.to_the_end("""
        import numpy
        @reprise.step
        def double(xs, i):
            session.run(RABI, {"theta": xs[i - 1]})
            return 2 * xs[i - 1]
        xs = numpy.frombuffer(os.urandom(800)).copy()  # as from numpy.empty
        xs[0] = 1
        with client.session() as session:
            for i in 1, 2, 3: xs[i] = double(xs, i)
            print(xs[:4]), client.devices(), crash()
    """)
    assert first.lines == last.lines and angles(client, last.job) == [1, 2, 4]


def test_qiskit_names_things_alike_after_a_skipped_step(scripts):
    first, last = scripts.to_the_end("""
        def names():
            from qiskit.circuit import AncillaRegister, ClassicalRegister, QuantumCircuit, QuantumRegister
            return [kind(1).name for kind in (QuantumRegister, AncillaRegister, ClassicalRegister, QuantumCircuit)]
        for _ in "ab": print(reprise.step(names)(), names())
        client.devices(), crash()
    """)
    assert first.lines == last.lines and "runs again" not in last.stderr


@pytest.mark.parametrize("kind", ["str", "pathlib.Path"])
def test_a_skipped_steps_path_leads_into_the_present_folder(scripts, client, elsewhere, kind):
    first = scripts.run(f"""
        @reprise.step
        def prepare():
            (path := pathlib.Path(__file__).parent / os.urandom(4).hex()).write_text("data")
            return {{"file": {kind}(path)}}
        path = prepare()["file"]
        reprise.emit("where", f"in {{path}}"), client.devices(), crash()
        print(pathlib.Path(path).read_text(), isinstance(path, {kind}))
    """)
    shutil.rmtree(scripts.folder)
    last = scripts.resume(first.job, elsewhere)
    assert (last.state, last.lines) == ("succeeded", ["data True"]), last.stderr
    assert [client.job(last.job).result()["where"]] == logged(client, last.job, "where")


def test_a_skipped_steps_path_stays_if_only_the_old_folder_has_it(scripts, elsewhere):
    (scripts.folder / "large").write_text("data")
    first = scripts.run("""
        path = reprise.step(lambda: pathlib.Path("large").resolve())()
        reprise.step(os.path.getsize)(str(path)), client.devices(), crash(), print(path.read_text())
    """)
    assert scripts.resume(first.job, elsewhere).lines == ["data"]


_WORKERS = {
    "sentinel": "for theta in iter(todo.get, None): measure(theta)",
    "nowait": "with contextlib.suppress(queue.Empty): [measure(todo.get_nowait()) for _ in range(99)]",
    "timeout": "with contextlib.suppress(queue.Empty): [measure(todo.get(timeout=0.1)) for _ in range(99)]",
    "looking": "while not todo.empty() and (theta := todo.get()) is not None: measure(theta)",
}


@pytest.mark.parametrize("worker", _WORKERS)
def test_threads_that_share_a_queue_resume(scripts, client, worker):
    runs = scripts.to_the_end(f"""
        import contextlib, queue, threading, time
        todo, done = queue.Queue(), queue.Queue(2)
        def measure(theta):
            if theta is None: return
            time.sleep(os.urandom(1)[0] / 1e4)
            session.run(RABI, {{"theta": theta}}), print(theta), done.put(theta)
        def work():
            {_WORKERS[worker]}
        with client.session() as session:
            for theta in [*range(24), *[None] * 4]: todo.put(theta)
            for _ in range(4): threading.Thread(target=work).start()
            for n in range(24):
                reprise.emit("theta", str(done.get()))
                if n in (9, 18): client.devices(), crash(n)
    """)
    assert len(runs) == 3 and angles(client, job := runs[0].job) == list(range(24))
    assert sorted(logged(client, job, "theta")) == sorted(printed(client, job)) == sorted(map(str, range(24)))


def test_an_item_is_not_kept_for_a_thread_that_no_longer_comes(scripts):
    first, last = scripts.to_the_end("""
        import queue, threading
        todo, seen = queue.Queue(), []
        for n in range(4): todo.put(n)
        if not (notes / "once").exists():
            (thread := threading.Thread(target=lambda: seen.append(todo.get()))).start(), thread.join()
        while not todo.empty(): seen.append(todo.get_nowait())
        print(sorted(seen)), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["[0, 1, 2, 3]"]


def test_a_job_has_its_output_once_save_has_returned(scripts, client):
    scripts.write("""
        import threading
        threading.Thread(target=lambda: [reprise.emit("noise", "x" * 400_000) for _ in range(30)]).start()
        reprise.save("fit", "data"), os.kill(os.getppid(), 9)
    """)
    for _ in range(3):
        process = scripts.start("main.py")
        job = client.job(job_of(process))
        process.communicate()
        job.cancel(), printed(client, job.id)
        assert job.outputs["fit"] == "data"


@pytest.mark.known_bug("differs from its record")
def test_threads_that_share_a_list_resume(scripts):
    scripts.to_the_end("""
        import threading
        todo, turns = [1, 2], [threading.Event(), threading.Event()]
        def work(n): turns[n].wait(), session.run(RABI, {"theta": todo.pop()}), turns[1 - n].set()
        with client.session() as session:
            for each in (threads := [threading.Thread(target=work, args=[n]) for n in (0, 1)]): each.start()
            turns[(notes / "once").exists()].set(), [each.join() for each in threads], crash()
    """)
