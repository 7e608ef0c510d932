"""A saved step is skipped only if it is shown to be the same call."""

import pytest
from script_runs import angles, logged, printed


@pytest.mark.parametrize(
    "argument",
    ["Molecule(length)", "circuit", "pathlib.Path(f'{length}.xyz')", "__import__('fractions').Fraction(length)"],
)
def test_a_step_never_gets_the_result_of_other_arguments(scripts, argument):
    first = scripts.run(f"""
        from qiskit import QuantumCircuit
        class Molecule:
            def __init__(self, length): self.length, self.me = length, self
        look = reprise.step(lambda anything: length)
        for length in 1, 2 + (notes / "once").exists():
            if (notes / "once").exists(): QuantumCircuit(1)  # Unnamed circuits are counted.
            circuit = QuantumCircuit(1)
            circuit.rx(length, 0)
            print(look({argument}))
        client.devices(), crash()
    """)
    second = scripts.resume(first.job)
    assert second.lines == ["1"] and "differs from its record" in second.report["error"]


def test_a_helper_is_compared_by_all_that_the_mapped_function_reads_and_nothing_else(scripts):
    (scripts.folder / "settings.py").write_text("value = 0")
    run = scripts.run("""
        import functools, numpy, settings
        from reprise._script.mapping import _Map
        large = numpy.zeros(1 << 18)
        class Model:
            @property
            def scale(self): return value
            def energy(self, n): return self.scale * n
        inner = functools.cache(reprise.step(lambda: [value for _ in "a"]))
        def closing(own): return lambda: own
        seen = []
        for value in 1, 2:
            large[-1] = settings.value = value
            os.environ["VALUE"] = str(value)
            seen.append([_Map(each, []).reads for each in (
                lambda: inner(), closing(value), lambda own=value: own, functools.partial(pow, value), Model().energy,
                lambda: Model(), lambda: large, lambda: settings.value, lambda: os.getenv("VALUE"),
                lambda each: numpy.sin(each.value),
            )])
        print(*(int(a != b) for a, b in zip(*seen)))
    """)
    assert run.lines == ["1 1 1 1 1 1 1 1 1 0"]


def test_a_step_runs_again_unless_all_that_it_reaches_is_the_same(scripts):
    first, last = scripts.to_the_end("""
        import collections, numpy as np
        from qiskit import QuantumCircuit
        from qiskit.circuit.library import PauliEvolutionGate
        from qiskit.quantum_info import SparsePauliOp
        class Pulse:
            __slots__ = ("angle",)
        def values(x):
            inner, named, evolved, chosen, pulse, deep = *(QuantumCircuit(1, 1) for _ in "abcd"), Pulse(), x
            inner.rx(x, 0)
            inner.name, pulse.angle = "drive", x
            named.append(inner.to_instruction(), [0], [0])
            evolved.append(PauliEvolutionGate(SparsePauliOp("X", x), 1), [0])
            with chosen.if_test((0, x)): chosen.x(0)
            for _ in range(20): deep = [deep]
            yield from (named, evolved, chosen, QuantumCircuit(1, global_phase=x), pulse, deep)
            yield collections.UserList([x])
            yield from (pathlib.Path(f"run{x}"), pathlib.Path(f"{x}/a.csv"))
        fresh = reprise.step(lambda anything: os.urandom(4).hex())
        differing = int((notes / "once").exists())
        print(*map(fresh, values(1)))
        print(*map(fresh, values(differing)), reprise.step(lambda: differing)(), fresh(each for each in "a"))
        client.devices(), crash()
    """)
    assert first.lines[0] == last.lines[0]
    assert [a == b for a, b in zip(first.lines[1].split(), last.lines[1].split(), strict=True)] == [False] * 11


def test_a_step_that_uses_the_client_is_skipped_in_another_folder(scripts, elsewhere):
    first = scripts.run("""
        import cirq, logging, reprise.cirq, threading
        from qiskit import QuantumCircuit, transpile
        from reprise.qiskit import Sampler, get_backend
        session, backend, circuit, qubit = client.session(), get_backend(), QuantumCircuit(1), cirq.LineQubit(0)
        circuit.measure_all()
        others = Sampler(backend), reprise.cirq.Sampler(), logging.getLogger(), threading.Lock(), __file__
        @reprise.step
        def measure(folder):
            session.run(RABI, {"theta": 1}), client.devices(), backend.run(transpile(circuit, backend)).result()
            others[0].run([circuit]).result(), others[1].run(cirq.Circuit(cirq.measure(qubit)))
            return os.urandom(4)
        print(measure(pathlib.Path.cwd()))
        client.devices(), crash()
    """)
    last = scripts.resume(first.job, folder=elsewhere)
    assert first.lines == last.lines != [] and "again" not in first.stderr + last.stderr


def test_a_step_that_changes_a_value_does_so_again_on_its_recorded_answers(scripts, client):
    first, last = scripts.to_the_end("""
        session, history = client.session(), []
        @reprise.step
        def measure(totals):
            history.append({*session.run(RABI, {"theta": 1.5 + len(history)}).counts.items()})
            totals["n"] += 1
            return os.urandom(4)
        totals = {"n": 0}
        print(measure(totals), measure(totals), history, totals)
        client.devices(), crash()
    """)
    assert first.lines == last.lines and angles(client, first.job) == [1.5, 2.5]
    assert "would run step measure again, as it changes history" in first.stderr


def test_a_skipped_step_leaves_its_result_its_batches_and_its_exception(scripts, client):
    first, last = scripts.to_the_end("""
        session = client.session()
        @reprise.step
        def measure(n):
            session.run(RABI, {"theta": n}), reprise.set_result(n)
            if n and not (notes / "once").exists(): raise OSError("busy")
        try: measure(0), measure(1)
        except OSError as error: print(error, len(session.batches()))
        client.devices(), crash()
    """)
    assert first.lines == last.lines == ["busy 2"] and client.job(first.job).result() == 1


def test_an_unfinished_step_may_emit_other_values(scripts, client):
    runs = scripts.to_the_end("""
        reprise.step(lambda: [reprise.emit("resumed", (notes / "once").exists()), client.devices(), crash()])()
    """)
    printed(client, runs[0].job)
    assert logged(client, runs[0].job, "resumed") == [False, True]


def test_lines_stay_in_order_across_steps(scripts, client):
    first, last = scripts.to_the_end("""
        for n in range(2):
            print(n, end=",")
            reprise.step(lambda: [os.system("printf solved"), print(",", end="")])()
            print("end")
        client.devices(), crash()
    """)
    printed(client, first.job)
    assert first.lines == last.lines == client.job(first.job).output().splitlines() == ["0,solved,end", "1,solved,end"]


def test_a_folder_is_listed_by_name(scripts):
    run = scripts.run("""
        import glob
        os.mkdir("data")
        for name in "qwertyuiop": pathlib.Path("data", name).touch()
        for found in os.listdir("data"), next(os.walk("data"))[2], glob.glob("data/*"), pathlib.Path("data").iterdir():
            print("".join(str(each)[-1] for each in found))
    """)
    assert run.lines == ["eiopqrtuwy"] * 4


def test_a_helpers_files_settings_and_packages_are_compared(scripts):
    run = scripts.run("""
        import numpy, subprocess
        from reprise._script import host, outside
        host.SETTING["helps"] = True
        outside.install()
        os.mkdir("folder")
        for use, change in (
            (lambda: os.path.exists("a"), pathlib.Path("a").touch),
            (lambda: open("a").read(), lambda: pathlib.Path("a").write_text("1")),
            (lambda: subprocess.check_output(["cat", "a"]), lambda: pathlib.Path("a").write_text("2")),
            (lambda: os.listdir("folder"), pathlib.Path("folder/b").touch),
            (lambda: os.getenv("SCALE"), lambda: os.environ.update(SCALE="2")),
            (lambda: None, lambda: outside._versions().update(numpy="1")),
        ):
            with outside.watched() as used: use()
            print(repr(outside.difference(used)), [change(), outside.difference(used)][1])
    """)
    things = "path a", "file a", "file a", "folder folder", "variable SCALE", "package numpy"
    assert run.lines == [f"'' {thing}" for thing in things], run.stderr


def test_a_function_that_is_stood_in_for_is_pickled_and_held_as_the_original(scripts):
    run = scripts.run("""
        import pickle
        from reprise._script import host, outside
        host.SETTING["helps"] = True
        outside.install()
        class Lister: look = os.listdir
        changed = os.listdir, os.scandir, os.stat, os.lstat, os.access, os.fork
        print(pickle.loads(pickle.dumps(changed)) == changed, Lister().look(".") == os.listdir())
    """)
    assert run.lines == ["True True"], run.stderr
