"""Watching a script must not change what it does."""

import pytest


def test_a_step_leaves_dicts_as_plain_python_does(scripts):
    first, last = scripts.to_the_end("""
        class Hertz(dict):
            def __setitem__(self, key, megahertz): super().__setitem__(key, megahertz * 1000000)
        tones, recent = Hertz(), {"a": 1, "b": 2}
        @reprise.step
        def tune(): tones["q0"] = 5
        @reprise.step
        def use(): recent["c"] = 3; recent["a"] = recent.pop("a")
        tune(), use(), print(tones, list(recent)), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["{'q0': 5000000} ['b', 'c', 'a']"]


def test_a_finished_future_calls_back_at_once_beside_another_callback(scripts):
    first, last = scripts.to_the_end("""
        import concurrent.futures, threading
        go, began, over, seen = threading.Event(), threading.Event(), threading.Event(), []
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            (done := pool.submit(int)).result()
            pool.submit(go.wait).add_done_callback(lambda _: (began.set(), over.wait(60)))
            go.set(), began.wait(60), done.add_done_callback(seen.append), print(len(seen)), over.set()
        client.devices(), crash()
    """)
    assert first.lines == last.lines == ["1"], "it was not called back"


def test_a_callback_may_wait_for_another(scripts):
    first, last = scripts.to_the_end("""
        import concurrent.futures, threading
        go, began, over = threading.Event(), threading.Event(), threading.Event()
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            pool.submit(go.wait).add_done_callback(lambda _: (began.set(), print(over.wait(20))))
            pool.submit(began.wait).add_done_callback(lambda _: over.set()), go.set()
        client.devices(), crash()
    """)
    assert first.lines == last.lines == ["True"]


@pytest.mark.parametrize(
    ("pool", "submit", "end"),
    [
        ("multiprocessing.Pool", "apply_async(work, [n], callback=add)", "pool.close(), pool.join()"),
        ("concurrent.futures.ProcessPoolExecutor", "submit(work, n).add_done_callback(add)", "pool.shutdown()"),
    ],
)
def test_a_process_pools_callbacks_never_overlap(scripts, pool, submit, end):
    first, last = scripts.to_the_end(f"""
        import concurrent.futures, multiprocessing, threading, time
        total, began = 0, threading.Event()
        def work(n): time.sleep(0.3 * (3 - n if (notes / "once").exists() else n + 1))
        def add(_):
            global total
            old = total; began.set(), time.sleep(0.8); total = old + 1
        pool = {pool}(3)
        for n in range(3): pool.{submit}
        began.wait(), {end}, print(total), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["3"]


def test_a_steps_result_shares_the_scripts_objects(scripts):
    first, last = scripts.to_the_end("""
        import numpy
        arms, weights = [{"n": 0}, {"n": 0}], numpy.zeros(1)
        least = reprise.step(lambda: (min(arms, key=lambda arm: arm["n"]), weights))
        for _ in range(4): arm, mine = least(); arm["n"] += 1; mine += 1
        reprise.step(lambda: arms.append({}) or arms[-1])()["n"] = 7
        print(*(arm["n"] for arm in arms), weights), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["2 2 7 [4.]"] and "again" not in last.stderr


def test_a_moved_job_skips_a_step_that_is_given_its_own_path(scripts):
    first = scripts.run("print(reprise.step(lambda path: os.urandom(4))(__file__)), client.devices(), crash()")
    (scripts.folder / "main.py").unlink()
    assert first.lines == scripts.resume(first.job).lines != []


def test_a_register_gets_another_name_than_a_skipped_steps(scripts):
    runs = scripts.to_the_end("""
        from qiskit import QuantumCircuit, QuantumRegister
        circuit = reprise.step(lambda: QuantumCircuit(QuantumRegister(2)))()
        circuit.add_register(QuantumRegister(1)), client.devices(), crash()
    """)
    assert len(runs) == 2


def test_asyncios_tasks_finish_in_the_recorded_order(scripts):
    first, last = scripts.to_the_end("""
        import asyncio, random
        def tasks(): return [asyncio.create_task(asyncio.sleep(random.SystemRandom().random(), n)) for n in range(8)]
        async def main():
            print([await each for each in asyncio.as_completed(tasks())])
            pending = set(tasks())
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                print(sorted(each.result() for each in done))
        asyncio.run(main()), client.devices(), crash()
    """)
    assert first.lines == last.lines != []


def test_a_helpers_call_is_not_used_if_it_read_another_calls_file(scripts):
    run = scripts.run("""
        from reprise._script import host, outside
        host.SETTING["helps"] = True
        outside.install()
        with outside.watched(): pathlib.Path("guess").write_text("1")
        with outside.watched() as used: pathlib.Path("guess").read_text()
        pathlib.Path("guess").write_text("22"), print(outside.difference(used))
        with outside.watched() as used: os.rename("guess", "done")
        print(outside.difference(used))
    """)
    assert run.lines == ["file guess"] * 2, run.stderr
