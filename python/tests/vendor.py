"""A vendor's package: gates of its own, and a line of three qubits that has them."""

from math import pi

from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Measure, Parameter
from qiskit.circuit.library import CZGate, RZGate, SXGate
from qiskit.providers import BackendV2
from qiskit.providers.basic_provider import BasicSimulator
from qiskit.transpiler import Target

DEADLY_SHOTS = 77


class Pulse(Gate):
    """A quarter turn about an axis on the equator."""

    def __init__(self, axis):
        super().__init__("pulse", 1, [axis])

    def _define(self):
        self.definition = QuantumCircuit(1)
        self.definition.r(pi / 2, self.params[0], 0)


class Link(Gate):
    """A CX, which the chip has in one direction."""

    def __init__(self):
        super().__init__("link", 2, [])

    def _define(self):
        self.definition = QuantumCircuit(2)
        self.definition.cx(0, 1)


class Chip(BackendV2):
    """Tells `note` what it is given. Its gate `park` has no definition, and does nothing.

    Qubit 2 is dead, and always reads 0, in a circuit of `DEADLY_SHOTS`.
    """

    max_circuits, _default_options = None, BasicSimulator._default_options
    target = property(lambda self: self._target)

    def __init__(self, note=print):
        super().__init__(name="chip", backend_version="1")
        self._target, self._note = Target(num_qubits=3), note
        for gate in RZGate(Parameter("a")), SXGate(), Measure(), Pulse(Parameter("a")), Gate("park", 1, []):
            self._target.add_instruction(gate, dict.fromkeys([(0,), (1,), (2,)]))
        for gate in CZGate(), Link():
            self._target.add_instruction(gate, dict.fromkeys([(0, 1), (1, 2)]))

    def run(self, circuit, **options):
        self._note(dict(circuit.count_ops()))
        simulated = circuit.decompose(["pulse", "link"])
        simulated.data = [each for each in simulated.data if each.name != "park"]
        if options["shots"] == DEADLY_SHOTS:
            simulated.data = [each for each in simulated.data if circuit.qubits[2] not in each.qubits]
        return BasicSimulator().run(simulated, **options)
