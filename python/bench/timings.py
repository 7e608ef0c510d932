"""Times each interface on small and large inputs, against the cluster in REPRISE_CONFIG.

python bench/timings.py [WORD]     only the cases whose names have that word
"""

import statistics
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter
from qiskit.primitives import BackendEstimatorV2, BackendSamplerV2

import reprise
from reprise.qiskit import get_backend

ECHO = """
def main(args):
    while True:
        m = recv()
        reply(m.origin, m.value)
"""
EMITTER = """
def main(args):
    for _ in range(args["arrays"]):
        emit_each("x", floats([random.random() for _ in range(1000)]))
    for _ in range(args["singles"]):
        emit("x", random.random())
"""


def measure(name: str, repeats: int, work: Callable[[], object]) -> None:
    if not all(word in name for word in sys.argv[1:]):
        return
    walls, cpus = [], []
    for _ in range(repeats):
        wall, cpu = time.perf_counter(), time.process_time()
        work()
        walls.append(time.perf_counter() - wall)
        cpus.append(time.process_time() - cpu)
    wall_ms, cpu_ms = statistics.median(walls) * 1000, statistics.median(cpus) * 1000
    print(f"{name:58}{wall_ms:10.1f} ms{cpu_ms:10.1f} ms of client CPU", flush=True)


def time_jobs(client: reprise.Client) -> None:
    measure("submit and result", 21, lambda: client.submit(source="def main(args): return 1").result())
    echo = client.submit(source=ECHO)
    with echo.connect() as connection:

        def converse(count: int) -> None:
            connection.send_all(range(count))
            for _ in range(count):
                connection.receive()

        measure("ask, 1 message", 51, partial(converse, 1))
        measure("send_all and receive, 100,000 messages", 3, partial(converse, 100_000))
    echo.cancel()


def time_telemetry(client: reprise.Client) -> None:
    for name, arrays, singles in [
        ("1 record", 0, 1),
        ("1,000,000 from emit_each", 1000, 0),
        ("1,000,000 from emit", 0, 10**6),
    ]:
        job = client.submit(source=EMITTER, args={"arrays": arrays, "singles": singles})
        job.result()
        measure(f"telemetry, {name}", 3, job.telemetry)
        measure(f"replay, {name}", 3, job.replay)
    measure("records, 1,000,000 from emit", 1, lambda: deque(job.records(), 0))


def time_circuits(client: reprise.Client) -> None:
    bare, turn = QuantumCircuit(4), Parameter("t")
    for _ in range(3):
        bare.ry(turn, range(4))
        bare.cx([0, 1, 2], [1, 2, 3])
    template = bare.measure_all(inplace=False)
    angles = [[n / 1000] for n in range(1000)]
    circuits = [template.assign_parameters(angle) for angle in angles]
    text = qasm3.dumps(template)
    commands = [reprise.Command(text, {"t": angle}) for (angle,) in angles]

    alone = get_backend(client=client)
    measure("backend.run without a session, 1 circuit", 11, lambda: alone.run(circuits[0]).result())
    with alone.session() as backend:
        session, sampler = backend.held, BackendSamplerV2(backend=backend)
        estimator = BackendEstimatorV2(backend=backend, options={"default_precision": 1 / 32})
        assert session is not None
        runs: dict[str, Callable[[int], object]] = {
            "session.submit": lambda n: session.submit(commands[:n]).result(),
            "backend.run": lambda n: backend.run(circuits[:n]).result(),
            "BackendEstimatorV2": lambda n: estimator.run([(bare, "ZZZZ", angles[:n])]).result(),
            "BackendSamplerV2": lambda n: sampler.run([(template, angles[:n])]).result(),
        }
        for name, run in runs.items():
            measure(f"{name}, 1 circuit", 21, partial(run, 1))
            measure(f"{name}, 1,000 circuits", 3, partial(run, 1000))


if __name__ == "__main__":
    with reprise.connect() as connected:
        for group in (time_jobs, time_telemetry, time_circuits):
            group(connected)
