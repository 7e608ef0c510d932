"""A vendor's package: gates of its own, and a line of three qubits that has them."""

import time
from math import pi

from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Measure, Parameter
from qiskit.circuit.library import CZGate, RZGate, SXGate
from qiskit.providers import BackendV2, JobError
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


class Service(BackendV2):
    """Takes many circuits as one job, which lasts while `slow` is in the folder. It tells `note` their names.

    It refuses a job of `DEADLY_SHOTS`, and adds the time of each question about a job to `polls`.
    """

    max_circuits, _default_options = 40, BasicSimulator._default_options
    target = property(lambda self: self._simulator.target)

    def __init__(self, note, folder):
        super().__init__(name="service", backend_version="1")
        self._simulator, self._note, self._folder = BasicSimulator(), note, folder

    def run(self, circuits, **options):
        self._note(" ".join(each.name for each in (circuits if isinstance(circuits, list) else [circuits])))
        if options["shots"] == DEADLY_SHOTS:
            raise JobError("the service refused the job")
        return ServiceJob(self._simulator.run(circuits, **options).result(), self._note, self._folder)


class ServiceJob:
    def __init__(self, result, note, folder):
        self._result, self._note, self._folder = result, note, folder

    def in_final_state(self):
        with (self._folder / "polls").open("a") as polls:
            print(time.monotonic(), file=polls)
        return not self._runs()

    def _runs(self):
        return self._result and (self._folder / "slow").exists()

    def cancel(self):
        self._result = None
        self._note("cancelled")

    def result(self):
        while self._runs():
            time.sleep(0.01)
        if not self._result:
            raise JobError("the job was cancelled")
        return self._result
