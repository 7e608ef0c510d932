"""A saved step is known again by its arguments."""

import pytest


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
        from reprise._script.surroundings import digest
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
            seen.append([digest(each) for each in (
                lambda: inner(), closing(value), lambda own=value: own, functools.partial(pow, value), Model().energy,
                lambda: Model(), lambda: large, lambda: settings.value, lambda: os.getenv("VALUE"),
                lambda each: numpy.sin(each.value),
            )])
        print(*(int(a != b) for a, b in zip(*seen)))
    """)
    assert run.lines == ["1 1 1 1 1 1 1 1 1 0"]
