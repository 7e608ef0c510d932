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
