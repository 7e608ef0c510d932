"""Exports a circuit without any name that its author chose, so that no such name can mean something else.

Qiskit's exporter keeps names, though `pi` or `true` then hides a constant, and a block's variable hides a register.
It has no public way to choose them, so this extends its table of symbols.
"""

import io
import re
from collections import Counter
from typing import Any

from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Clbit, Gate, Qubit
from qiskit.circuit.library import UnitaryGate
from qiskit.qasm3.exporter import QASM3Builder, SymbolTable
from qiskit.qasm3.printer import BasicPrinter

from .._script import edition
from .controls import as_meant
from .natives import is_offered

SLOT = "reprise_slot_5f1c9e_"
"""Begins the names that stand for a template's angles, which are kept."""
_OPAQUE = re.compile(r"^gate ((\w+)[^{\n]*) \{\n\}", re.MULTILINE)


def anonymous_text(circuit: QuantumCircuit) -> str:
    """Qubits are named q, q1, q2 and so on, bits c, variables v, and gates that are not standard g.

    A gate of a device's own keeps its name, with a number for each definition.
    """
    builder = _Builder(circuit, ["stdgates.inc"], ["U"], disable_constants=False, allow_aliasing=True)
    builder.symbols = _Numbered()
    text = io.StringIO()
    BasicPrinter(text, indent="  ").visit(builder.build_program())
    return _OPAQUE.sub(lambda found: f"opaque {found[1]};" if found[2] in builder.opaque else found[0], text.getvalue())


class _Builder(QASM3Builder):
    opaque: frozenset[str] = frozenset()
    """The gates that only a device can define. The exporter cannot write that, so it is given empty definitions."""

    def define_gate(self, gate: Gate) -> Any:
        if not is_offered(gate) or gate.definition is not None:
            return super().define_gate(as_meant(gate))
        plain = Gate(gate.name, gate.num_qubits, gate.params)
        if hasattr(gate, "__array__") and not edition.is_before(
            2
        ):  # The device must be able to compare it with its own.
            plain.definition = UnitaryGate(gate.to_matrix()).definition
            return super().define_gate(plain)
        plain.definition = QuantumCircuit(gate.num_qubits)
        identifier = super().define_gate(plain)
        self.opaque |= {identifier.string}
        return identifier


class _Numbered(SymbolTable):
    def __init__(self) -> None:
        super().__init__()
        self._used: Counter[str] = Counter()
        self._first_of_name: dict[str, tuple[Gate, Any]] = {}

    def _next(self, letter: str) -> str:
        self._used[letter] += 1
        return f"{letter}{self._used[letter] - 1 or ''}"

    def new_context(self) -> "_Numbered":
        """A gate's body has variables of its own, and shares the gates."""
        inner = _Numbered()
        inner.__dict__.update(vars(super().new_context()), _first_of_name=self._first_of_name)
        return inner

    def register_variable(self, name: str, variable: object, *, allow_rename: bool, **options: bool) -> Any:
        # A provider's kit knows the exporter's own copy of a switch's value by its name, as it does physical qubits.
        if allow_rename and not (variable is None and name == "switch_dummy") and not name.startswith(SLOT):
            is_qubits, is_bits = (
                isinstance(variable, Qubit | QuantumRegister),
                isinstance(variable, Clbit | ClassicalRegister),
            )
            name = self._next("q" if is_qubits else "c" if is_bits else "v")
        return super().register_variable(name, variable, allow_rename=allow_rename, **options)

    def register_gate(self, name: str, source: Gate, *definition: object) -> Any:
        if source._standard_gate is not None:  # A device knows its native gates by these names.
            return super().register_gate(name, source, *definition)
        number = len(self.user_gate_idents)
        given = f"{name}__{number}" if is_offered(source) else f"g{number or ''}"
        identifier = super().register_gate(given, source, *definition)
        self._first_of_name.setdefault(name, (source, identifier))
        return identifier

    def get_gate(self, gate: Gate) -> Any:
        if gate._standard_gate is not None:
            return super().get_gate(gate)
        first, identifier = self._first_of_name.get(gate.name, (None, None))
        return self.user_gate_idents.get(id(gate)) or (identifier if first == gate else None)
