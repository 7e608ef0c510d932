"""A gate runs as its own class says, or is refused."""

import math

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter
from qiskit.circuit.library import XGate

from reprise.qiskit import natives
from reprise.qiskit.definitions import check_subclasses
from reprise.qiskit.errors import CannotRun
from reprise.qiskit.folding import written_out
from reprise.qiskit.names import anonymous_text
from reprise.qiskit.template import Template


def holding(gate: Gate) -> QuantumCircuit:
    circuit = QuantumCircuit(gate.num_qubits, 1)
    circuit.append(gate, circuit.qubits)
    return circuit


class Excite(Gate):
    """Builds its definition in place, and needs a number for it."""

    def __init__(self, probability):
        super().__init__("excite", 2, [probability])

    def _define(self):
        self.definition = QuantumCircuit(2)
        self.definition.ry(2 * math.asin(math.sqrt(float(self.params[0]))), 0)


@pytest.mark.parametrize("way", ["template", "folding"])
def test_a_failed_look_at_a_definition_leaves_no_half_of_it(way):
    circuit = holding(Excite(Parameter("p")))
    if way == "template":
        assert Template.of(circuit, np.array([[1.0]])) is None
    else:
        with pytest.raises(CannotRun):
            list(written_out(circuit.data))
    assert circuit.assign_parameters([1.0]).decompose().count_ops() == {"ry": 1}


def test_a_matrix_goes_with_a_gate_that_has_the_name_of_a_devices_own():
    class Turn(Gate):
        def __array__(self, dtype=None, copy=None):
            return np.array([[0, 1], [1, 0]], complex)

    with natives.offered(["turn"]):
        assert "opaque" in anonymous_text(holding(Gate("turn", 1, [])))
        text = anonymous_text(holding(Turn("turn", 1, [])))
    assert "opaque" not in text and "gate turn__0" in text and "U(pi" in text


def redefined(*steps: str) -> XGate:
    class Echo(XGate):
        def _define(self):
            self.definition = QuantumCircuit(1)
            for step in steps:
                getattr(self.definition, step)(0)

    return Echo()


def test_a_subclass_is_refused_only_if_it_differs_from_its_standard_gate():
    check_subclasses(holding(redefined("h", "z", "h")))
    inside, outer = QuantumCircuit(1, 1), Gate("outer", 1, [])
    inside.if_test((0, 1), holding(redefined("x", "x")), [0], [0])
    outer.definition = QuantumCircuit(1)
    outer.definition.append(redefined("h"), [0])
    for circuit in holding(redefined("x", "x")), inside, holding(outer):
        with pytest.raises(CannotRun, match="Echo would run as the standard gate 'x'"):
            check_subclasses(circuit)
