"""A script that starts again asks the same, and is told the same."""

import pytest
from cluster import ROOT
from programs import BELL
from script_runs import angles, logged, printed
from test_docs import blocks

CHANCE = """
    import random, numpy as np
    print(random.random(), random.Random().random(), np.random.random(), np.random.default_rng().random())
    print(np.random.RandomState().rand(), np.random.default_rng().random(), random.seed() or random.random())
    print(list({"a", "b", "c", "d", "e", "f"}), os.environ["OMP_NUM_THREADS"])
"""


def repeated(scripts, source):
    """Runs a script whose last line is a crash, and checks that its resume prints the same."""
    first, last = scripts.to_the_end(source)
    assert first.lines == last.lines != []
    return last


def test_chance_repeats_within_a_job_and_differs_between_jobs(scripts):
    one = repeated(scripts, CHANCE + "    crash()")
    other, seeded = scripts.run(CHANCE), scripts.run(CHANCE, "--seed", one.job)
    assert len({number for run in (one, other) for line in run.lines[:2] for number in line.split()}) == 14
    assert seeded.lines == one.lines


def test_equal_runs_have_equal_entries(scripts, client):
    source = """
        from concurrent.futures import ThreadPoolExecutor
        with client.session() as session, ThreadPoolExecutor() as pool:
            print(pool.submit(session.submit, [RABI]).result().id.partition("-")[2])
    """
    jobs = [scripts.run(source).job for _ in range(2)]
    one, other = ((printed(client, job), logged(client, job, "script.entry")) for job in jobs)
    assert one == other and len(one[1]) == 3


def test_qiskit_repeats(scripts, client):
    run = repeated(
        scripts,
        """
        from qiskit import QuantumCircuit, transpile
        from qiskit.circuit.library import PauliEvolutionGate, quantum_volume
        from qiskit.primitives import BackendSamplerV2
        from qiskit.quantum_info import SparsePauliOp
        from qiskit.transpiler import CouplingMap
        from reprise.qiskit import Estimator, get_backend

        circuit, backend = quantum_volume(5), get_backend()
        for _ in range(4):
            circuit.append(PauliEvolutionGate(SparsePauliOp(["XXXY", "ZZII"]), 0.4), range(4))
        measured = circuit.measure_all(inplace=False)
        routed = transpile(measured, coupling_map=CouplingMap.from_line(5), basis_gates=["u", "cx"])
        job = backend.run([transpile(measured, backend), routed])
        job.wait_for_final_state(wait=0.01)
        print(job.job_id(), job.result().get_counts(), backend.retrieve_job(job.job_id()).result().get_counts(1))
        with backend.session() as held:
            print(Estimator(held).run([(transpile(circuit, held), "ZZIII")]).result()[0].data.evs)
            print(BackendSamplerV2(backend=held).run([routed]).result()[0].data.meas.get_counts())
        crash()
        """,
    )
    printed(client, run.job)
    assert sum(not each.error for each in client.job(run.job).commands()) == 4


@pytest.mark.parametrize(
    "pool",
    [
        "concurrent.futures.ThreadPoolExecutor(3)",
        "concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context('spawn'))",
        "multiprocessing.get_context('fork').Pool(3)",
    ],
)
def test_each_task_of_a_pool_gets_its_own_outcomes(scripts, client, pool):
    runs = scripts.to_the_end(f"""
        import concurrent.futures, functools, multiprocessing, random, time

        def measure(session, n):
            time.sleep(os.urandom(1)[0] / 10000)
            seen = [session.run(RABI, dict(theta=theta)).counts for theta in (1.5, random.Random().random())]
            print(n, seen)
            if n == 5:
                crash()
            return seen

        client.devices()
        if __name__ == "__main__":
            with client.session() as session, {pool} as pool:
                print(list(pool.map(functools.partial(measure, session), range(8))))
    """)
    assert set(runs[0].lines) < set(runs[1].lines)
    assert sorted(printed(client, runs[0].job)) == sorted(runs[1].lines)
    assert len(found := angles(client, runs[0].job)) == 16 and len(set(found)) == 9


def test_threads_are_matched_apart(scripts, client):
    first, last = scripts.to_the_end("""
        import threading, time

        def measure(n):
            for _ in range(5):
                time.sleep(os.urandom(1)[0] / 30000)
                print(n, session.run(RABI, {"theta": 1.5}).counts)
            crash()

        session = client.session()
        for n in range(3):
            threading.Thread(target=measure, args=[n]).start()
    """)[-2:]
    assert set(first.lines) <= set(last.lines)
    assert sorted(printed(client, last.job)) == sorted(last.lines)
    assert len(angles(client, last.job)) == 15


def test_polls_timeouts_and_the_clock_repeat(scripts):
    run = repeated(
        scripts,
        """
        booking, began = client.book("beta/q0", 600), reprise.now()
        batch = client.session("beta/q0").submit([reprise.Command(RABI, {"theta": 1})] * 3)
        try:
            batch.result(timeout=0.05)
        except TimeoutError as error:
            print(error, batch.done(), batch.so_far())
        batch.cancel()
        print([each.error for each in batch.result()], booking.hold())
        with client.book_together(["alpha/q0", "analog"], 5) as (quantum, analog):
            print(quantum.hold().start == analog.hold().start, quantum.run(RABI, {"theta": 1}, stream=True).shots)
        reprise.sleep(600 if (notes / "once").exists() else 0.01)
        print(reprise.now() - began, client.reservations())
        crash()
        """,
    )
    assert "still busy after 0 of 3" in run.lines[0] and run.lines[0].endswith("False {}")
    assert run.lines[1].startswith(str(["cancelled"] * 3)) and run.lines[2].startswith("True")


def test_other_jobs_are_submitted_and_messaged_once(scripts, client):
    with client.session() as session:
        batch = session.submit([BELL])
    runs = scripts.to_the_end(f"""
        print(client.batch("{batch.id}").result()[0].counts)
        counter = client.submit({str(ROOT / "examples/counter.star")!r})
        with counter.connect() as connection:
            print(connection.ask(5))
            connection.send_all([1, 2])
            print(connection.receive().value)
            crash()
            print(connection.receive().value, connection.ask(1))
        counter.send(2)
        counter.finish()
        print(counter.result())
    """)
    assert runs[-1].lines == [str(batch.result()[0].counts), "5", "6", "8 9", "{'total': 11}"]
    assert len(list(client.jobs())) == 3


def test_a_question_that_is_rejected_raises(scripts):
    runs = scripts.to_the_end("""
        deaf = client.submit(source="def main(args): sleep(60)", memory_mib=1)
        try:
            deaf.connect().ask("x" * 900_000, timeout=30)
        except reprise.ApiError as error:
            print("rejected the message" in str(error))
        deaf.cancel(), crash()
    """)
    assert [run.lines for run in runs] == [["True"]] * 2


def test_tasks_finish_in_their_recorded_order(scripts):
    run = repeated(
        scripts,
        """
        import time
        from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, as_completed, wait

        def task(n):
            time.sleep(0.05 * (n if (notes / "once").exists() else 4 - n))
            return n

        with ThreadPoolExecutor(4) as pool:
            print(*[each.result() for each in as_completed(pool.submit(task, n) for n in range(4))])
            sets = wait([pool.submit(task, n) for n in range(4)], return_when=FIRST_COMPLETED)
            print([[each.result() for each in some] for some in sets])
        crash()
        """,
    )
    assert sorted(run.lines[0].split()) == ["0", "1", "2", "3"]


def test_the_manuals_python_runs_unchanged(scripts):
    (scripts.folder / "examples").symlink_to(ROOT / "examples")
    source = "\n".join(block for block in blocks("docs/python.md", "python") if "client.admin" not in block)
    repeated(scripts, source + "crash()")


def test_unordered_results_come_as_they_finish_and_then_as_recorded(scripts):
    run = repeated(
        scripts,
        """
        import multiprocessing.pool, threading, time
        go, resumed = threading.Event(), (notes / "once").exists()
        def task(n): return (time.sleep(n / 5) if resumed else n or go.wait(20), n)[1]
        with multiprocessing.pool.ThreadPool(2) as pool:
            print(*(go.set() or n for n in pool.imap_unordered(task, [0, 1])))
            print(*sorted(pool.imap_unordered(abs, range(5), 2)))
        client.devices(), crash()
        """,
    )
    assert run.lines == ["1 0", "0 1 2 3 4"]


def test_qiskits_passes_states_and_parameters_repeat(scripts):
    repeated(
        scripts,
        """
        from qiskit import QuantumCircuit, transpile
        from qiskit.circuit import Parameter, ParameterVector
        from qiskit.transpiler import CouplingMap, passes
        from qiskit_aer.quantum_info import AerStatevector
        theta, phi, ansatz = Parameter("theta"), ParameterVector("phi", 2), QuantumCircuit(3)
        ansatz.ry(theta, 0), ansatz.rx(2 * theta + phi[0], 1), ansatz.ry(phi[1], 2)
        compiled = reprise.step(lambda: transpile(ansatz, basis_gates=["rz", "sx"]))()
        print(AerStatevector(compiled.assign_parameters({theta: 1, phi: [0, 2]})).sample_counts(9999))
        print(int(passes.SabreLayout(CouplingMap.from_line(3)).seed))
        client.devices(), crash()
        """,
    )


RACING = """
import asyncio, concurrent.futures as futures, multiprocessing, threading, time
def work(n):
    time.sleep(os.urandom(1)[0] / 20000)
    return n
def connect(): own.session = reprise.connect().session("alpha/q0", idle=0.05)
def measure(theta):
    hasattr(own, "session") or connect()
    return own.session.run(RABI, {"theta": work(theta)}, shots=9).counts.get("1", 0)
own, found, session = threading.local(), [], client.session("alpha/q1")
"""


@pytest.mark.parametrize(
    "source",
    [
        """
with multiprocessing.Pool(4) as pool:
    def follow(n): found.append(n), n < 8 and pool.apply_async(work, [n + 8], callback=follow)
    for n in range(8): pool.apply_async(work, [n], callback=follow)
    pool.map_async(work, range(4), callback=found.append).get()
    while len(found) < 17: time.sleep(0.01)
with futures.ThreadPoolExecutor(4) as pool:
    for n in range(12): pool.submit(work, n).add_done_callback(lambda done: found.append(done.result()))
""",
        """
async def tune(theta):
    for _ in range(4):
        theta += await asyncio.to_thread(lambda: session.run(RABI, {"theta": work(theta)}).counts.get("1", 0) / 1e4)
        found.append(theta)
async def main(): await asyncio.gather(*map(tune, (1, 2, 3)))
asyncio.run(main())
""",
        """
with multiprocessing.Pool(2 + (notes / "once").exists(), connect) as pool: found += pool.map(measure, range(8), 1)
with futures.ThreadPoolExecutor(2 + (notes / "once").exists()) as pool: found += pool.map(measure, range(8, 16))
""",
    ],
    ids=["callbacks", "asyncio", "workers' sessions"],
)
def test_a_script_whose_tasks_race_is_resumed(scripts, source):
    first, last = scripts.to_the_end(RACING + source + "print(found), client.devices(), crash()")
    assert first.lines == last.lines != []
