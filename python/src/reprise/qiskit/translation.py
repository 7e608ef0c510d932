"""Turns a listed circuit into a backend's own gates.

Nothing is optimised: gates that cancel may be the experiment, and like circuits must get like noise.
Routing keeps the interpreter's lock, for minutes at worst, so a long one has a process of its own.
"""

import os
import pickle
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass

from qiskit import QuantumCircuit
from qiskit.circuit import ControlFlowOp, Operation
from qiskit.dagcircuit import DAGCircuit
from qiskit.exceptions import QiskitError
from qiskit.providers import BackendV2
from qiskit.transpiler import PassManager, Target, TranspilerError, generate_preset_pass_manager

from .. import provider
from .._wire import Json
from .listing import circuit_of, fenced
from .natives import Natives

# A gate may need a swap for each qubit. So many take about as long as a process needs to start.
_LONG_SWAPS = 100_000
# Taking in a routed circuit keeps the lock too, for a few seconds at this size.
_MAX_ROUTED_BYTES = 32 << 20
_POLL_S = 0.05
_SEED = 1


@dataclass(frozen=True)
class Translation:
    """All that it takes of the backend can be sent to another process."""

    target: Target
    plugins: Json
    listing: Json
    name: str
    in_place: bool

    @classmethod
    def of(cls, backend: BackendV2, listing: Json, name: str, in_place: bool) -> "Translation":
        asked = {stage: getattr(backend, f"get_{stage}_stage_plugin", None) for stage in ("translation", "scheduling")}
        plugins = {f"{stage}_method": get() for stage, get in asked.items() if get}
        return cls(backend.target, plugins, listing, name, in_place)

    @property
    def is_long(self) -> bool:
        swaps = _joins(self.listing["instructions"]) * (self.target.num_qubits or 0)
        if swaps <= _LONG_SWAPS or not (coupling := self.target.build_coupling_map()):
            return False
        pairs = {frozenset(each) for each in coupling.get_edges()}
        joining = (each for each in self.listing["instructions"] if _joins([each]))
        is_placed = self.listing["physical"] or self.in_place
        return not (is_placed and all(frozenset(each.get("qubits", ())) in pairs for each in joining))

    def here(self) -> QuantumCircuit:
        listing = self.listing | {"instructions": fenced(self.listing["instructions"])}
        natives = Natives(self.target)
        try:
            return self._translated(circuit_of(listing, self.name, natives))
        except TranspilerError:
            if not natives.are_used:
                raise
        # Qiskit cannot turn a device's own gate round, for one.
        return self._translated(circuit_of(listing, self.name))

    def _translated(self, circuit: QuantumCircuit) -> QuantumCircuit:
        options = {"target": self.target, "seed_transpiler": _SEED, **self.plugins}
        passes = generate_preset_pass_manager(0, **options)
        if not self.target.build_coupling_map():
            return passes.run(circuit)
        if not (self.listing["physical"] or self.in_place):
            placing = generate_preset_pass_manager(1, **options)
            placing.init, placing.optimization = passes.init, None
            return _routed(placing, circuit)
        options |= {"initial_layout": range(circuit.num_qubits), "routing_method": "none" if self.in_place else None}
        try:
            return _routed(generate_preset_pass_manager(0, **options), circuit)
        except TranspilerError as error:
            if not self.in_place:
                raise
            raise QiskitError(f"mitigation needs qubits that stay; transpile for this device ({error})") from error

    def apart(self, command: provider.Command) -> QuantumCircuit:
        """Ends with the command's window, even if this process has ended before."""
        with tempfile.TemporaryFile() as given, tempfile.TemporaryFile() as made:
            with suppress(Exception):  # The other process then finds nothing that it can read.
                pickle.dump(self, given)
            given.seek(0)
            arguments = [sys.executable, "-m", __name__, str(max(command.deadline - time.time(), 0) + 1)]
            environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            # A Ctrl-C at the provider's terminal gives commands time to finish.
            process = subprocess.Popen(arguments, stdin=given, stdout=made, env=environment, process_group=0)
            try:
                while process.returncode is None:
                    with suppress(subprocess.TimeoutExpired):
                        process.wait(_POLL_S)
                    command.check()
            finally:
                process.kill()
                process.wait()
            if process.returncode or made.seek(0, os.SEEK_END) > _MAX_ROUTED_BYTES:
                raise QiskitError("the circuit is too large to be routed here; transpile it for this device")
            made.seek(0)
            if isinstance(result := pickle.load(made), str):
                raise QiskitError(result)
            return self.here() if result is None else result


def _routed(passes: PassManager, circuit: QuantumCircuit) -> QuantumCircuit:
    """Qiskit undoes a loop's swaps at the end of its body, so a jump would leave qubits in each other's places."""
    own = _swaps_beside_jumps(each.operation for each in circuit.data if each.is_control_flow())

    def check(dag: DAGCircuit, **_: object) -> None:
        if sum(_swaps_beside_jumps(node.op for node in dag.control_flow_op_nodes())) > sum(own):
            raise QiskitError("a loop with break or continue cannot be routed; put its gates on coupled qubits")

    return passes.run(circuit, callback=check if own else None)


def _within(operations: Iterable[Operation]) -> Iterator[Operation]:
    """Yields them, and all that their blocks hold."""
    for each in operations:
        yield each
        if isinstance(each, ControlFlowOp):
            yield from _within(inner.operation for block in each.blocks for inner in block.data)


def _swaps_beside_jumps(operations: Iterable[Operation]) -> list[int]:
    """Counts those in each loop that has a jump."""
    loops = (each for each in _within(operations) if each.name in ("for_loop", "while_loop"))
    named = ([each.name for each in _within([loop])] for loop in loops)
    return [names.count("swap") for names in named if "break_loop" in names or "continue_loop" in names]


def _joins(instructions: Sequence[Json] | None) -> int:
    """About how many gates on two qubits they come to."""
    gates = (each for each in instructions or () if each["name"] not in ("barrier", "delay", "measure"))
    return sum(
        max(len(each.get("qubits", ())) - 1, 0) ** 3 + _joins(each.get("body")) + _joins(each.get("else"))
        for each in gates
    )


def _main() -> None:
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[1]))
    with os.fdopen(os.dup(1), "wb") as made:
        os.dup2(2, 1)  # A plugin may print.
        translation = None
        with suppress(Exception):  # The target may hold a class that only the provider's program has.
            translation = pickle.load(sys.stdin.buffer)
        try:
            result = translation and translation.here()
        except QiskitError as error:
            result = error.message
        pickle.dump(result, made)


if __name__ == "__main__":
    _main()
