"""Turns the agent's listing of a circuit into a QuantumCircuit."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction, Delay, Measure
from qiskit.circuit.classical import expr
from qiskit.circuit.library import UnitaryGate
from qiskit.exceptions import QiskitError

from .._wire import Json
from .natives import Natives
from .target import GATES

_STANDARD = {
    name: gate._standard_gate for name, gate in GATES.items() if getattr(gate, "_standard_gate", None) is not None
}
_MEASURE = Measure()


def circuit_of(listing: Json, name: str | None = None, natives: Natives | None = None) -> QuantumCircuit:
    """Builds ``Command.circuit``. Bit n of the result is the listing's bit n.

    A gate of the device's own is replaced by its definition, unless ``natives`` has it.
    """
    circuit = QuantumCircuit(listing["qubits"], listing["bits"], name=name)
    _append(circuit, listing["instructions"] or [], natives)
    return circuit


def written_bits(instructions: Sequence[Json] | None) -> Iterator[int]:
    for each in instructions or ():
        yield from each.get("bits", ())
        yield from written_bits(each.get("body"))
        yield from written_bits(each.get("else"))


def fenced(instructions: Sequence[Json] | None) -> list[Json]:
    """Adds a barrier wherever a bit is written again. Qiskit's routing may otherwise swap the two measurements."""
    kept: list[Json] = []
    since_barrier: set[int] = set()
    for each in instructions or ():
        written = set(written_bits([each]))
        if not since_barrier.isdisjoint(written):
            kept.append({"name": "barrier"})
            since_barrier.clear()
        since_barrier |= written
        kept.append(each | {block: fenced(each[block]) for block in ("body", "else") if block in each})
    return kept


def shot_reader(listing: Json) -> Callable[[str], str]:
    """Returns what turns a backend's hexadecimal outcome into a shot, in the listing's registers."""
    registers = [register[::-1] for register in reversed(listing["registers"])]

    def read(outcome: str) -> str:
        value = int(outcome, 16) if outcome.startswith("0x") else int(outcome.replace(" ", ""), 2)
        return " ".join("".join("01"[value >> bit & 1] for bit in register) for register in registers)

    return read


def _append(circuit: QuantumCircuit, instructions: Sequence[Json], natives: Natives | None) -> None:
    # The agent has checked the listing, and Qiskit's own checks take most of the time. Blocks need them.
    is_outermost, wires = not circuit._control_flow_scopes, circuit.qubits
    for each in instructions:
        qubits, params, body = each.get("qubits", []), each.get("params", []), each.get("body", [])
        match each["name"]:
            case name if is_outermost and name in _STANDARD:
                angles = list(map(float, params))
                circuit._append(CircuitInstruction.from_standard(_STANDARD[name], [wires[n] for n in qubits], angles))
            case "measure" if is_outermost:
                circuit._append(CircuitInstruction(_MEASURE, [wires[qubits[0]]], [circuit.clbits[each["bits"][0]]]))
            case "delay" if is_outermost and each["unit"] == "dt":
                for qubit in qubits:
                    circuit._append(CircuitInstruction(Delay(round(params[0])), [wires[qubit]]))
            case "measure":
                circuit.measure(qubits, each["bits"])
            case "barrier":
                circuit.barrier(*qubits)
            case "delay":
                circuit.delay(round(params[0]) if each["unit"] == "dt" else params[0], qubits, each["unit"])
            case "unitary":
                circuit.append(_unitary(each), qubits)
            case "if_else":
                with circuit.if_test(_test(circuit, each["condition"])) as otherwise:
                    _append(circuit, body, natives)
                if "else" in each:
                    with otherwise:
                        _append(circuit, each["else"], natives)
            case "while_loop":
                with circuit.while_loop(_test(circuit, each["condition"])):
                    _append(circuit, body, natives)
            case "for_loop":
                with circuit.for_loop(range(each["count"])):
                    _append(circuit, body, natives)
            case "break_loop":
                circuit.break_loop()
            case "continue_loop":
                circuit.continue_loop()
            case name if name in GATES:
                circuit.append(GATES[name].base_class(*params), qubits)
            case _:
                _append_own(circuit, each, natives)


def _append_own(circuit: QuantumCircuit, instruction: Json, natives: Natives | None) -> None:
    name, qubits, steps = instruction["name"], instruction["qubits"], instruction.get("definition")
    definition = None if steps is None else QuantumCircuit(len(qubits))
    if definition is not None:
        _append(definition, steps or (), natives)
    if natives and (gate := natives.gate(name, instruction.get("params", []), definition)):
        circuit.append(gate, qubits)
    elif definition is not None:
        for step in definition.data:
            circuit.append(step.operation, [qubits[definition.find_bit(each).index] for each in step.qubits])
    else:
        raise QiskitError(f"gate {name!r} has no definition, and cannot run on qubits {qubits} as it is")


def _unitary(instruction: Json) -> Any:
    gate = UnitaryGate(np.array([complex(*entry) for entry in instruction["matrix"]]).reshape(2, 2))
    controls = instruction.get("controls", [])
    state = sum(value << n for n, value in enumerate(controls))
    return gate.control(len(controls), ctrl_state=state, annotated=True) if controls else gate


def _test(circuit: QuantumCircuit, condition: Json) -> Any:
    """One bit is tested in the plain way, which more backends support."""
    holds = True
    while len(args := condition.get("args", [])) == 1:
        holds, condition = holds != (condition["op"] == "not"), args[0]
    if condition["op"] == "bit":
        return circuit.clbits[condition["bit"]], holds
    return _expression(circuit, condition) if holds else expr.logic_not(_expression(circuit, condition))


def _expression(circuit: QuantumCircuit, condition: Json) -> Any:
    op, args = condition["op"], condition.get("args", [])
    if op == "bit":
        return expr.lift(circuit.clbits[condition["bit"]])
    if not args:
        return expr.lift(op == "and")
    if len(args) == 1:
        only = _expression(circuit, args[0])
        return expr.logic_not(only) if op == "not" else only
    halves = args[: len(args) // 2], args[len(args) // 2 :]
    join = expr.logic_and if op == "and" else expr.logic_or
    return join(*(_expression(circuit, {"op": op, "args": half}) for half in halves))
