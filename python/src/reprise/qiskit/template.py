"""Exports a circuit once for all of its parameters' values.

Qiskit's exporter misprints some expressions, and the parameters of gates that are not standard. So it sees neither:
such gates are written out, and each angle is a bare slot, which is filled in afterwards.
"""

import math
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.circuit import Clbit, Parameter, ParameterExpression, Qubit

from .._inputs import TEMPLATE_MARK
from ..session import Command
from .controls import as_meant
from .definitions import definition_of
from .export import command_of
from .names import SLOT
from .natives import is_offered

Floats = NDArray[np.float64]

_DECLARATIONS = re.compile(rf"(?:^input float\[64\] {SLOT}\d+;\n)+", re.MULTILINE)
_USE = re.compile(rf"{SLOT}(\d+)")


class Slots(dict[str, Parameter]):
    """The parameter that stands for each angle, by the angle's text."""

    def of(self, text: str) -> Parameter:
        if text not in self:
            self[text] = Parameter(f"{SLOT}{len(self)}")
        return self[text]

    def command(self, circuit: QuantumCircuit, inputs: Iterable[str]) -> Command:
        """Exports a circuit with these slots. The command still needs its inputs' values."""
        if not self:
            return command_of(circuit)
        command, angles = command_of(circuit, has_slots=True), list(self)
        declared = "".join(f"input float[64] {name};\n" for name in inputs)
        text = _DECLARATIONS.sub(declared, str(command.program), count=1)
        return replace(command, program=_USE.sub(lambda use: angles[int(use[1])], text) + TEMPLATE_MARK)


class Template:
    """Parameter n becomes the input an. An angle that is not linear in them is computed here, and is an input en."""

    def __init__(self, circuit: QuantumCircuit, values: Floats) -> None:
        self._values = values
        self._numbers = {parameter: n for n, parameter in enumerate(circuit.parameters)}
        self.slots = Slots()
        self.columns: dict[str, Floats] = {}
        self.circuit = circuit.copy_empty_like()
        self.circuit.global_phase = 0
        self._add(circuit, circuit.qubits, circuit.clbits)

    @classmethod
    def of(cls, circuit: QuantumCircuit, values: Floats) -> "Template | None":
        """Returns None if each point must be bound, as when a parameter is in a block, a matrix or a native gate."""
        if not circuit.num_parameters:
            return None
        try:
            template = cls(circuit, values)
        except Exception:  # A gate's own code may need numbers for its definition. Binding reports any real mistake.
            return None
        only_slots = all(each.name.startswith(SLOT) for each in template.circuit.parameters)
        return template if only_slots and template.columns else None

    def _add(self, block: QuantumCircuit, qubits: Sequence[Qubit], clbits: Sequence[Clbit]) -> None:
        bits = dict(zip([*block.qubits, *block.clbits], [*qubits, *clbits], strict=True))
        for each in block.data:
            placed = {"qubits": [bits[bit] for bit in each.qubits], "clbits": [bits[bit] for bit in each.clbits]}
            if each.is_control_flow() or not each.is_parameterized():
                self.circuit._append(each.replace(**placed))
            elif each.is_standard_gate():
                self.circuit._append(each.replace(params=[self._slot(angle) for angle in each.params], **placed))
            elif is_offered(each.operation):
                raise ValueError("its definition would take the place of the device's own gate")
            else:
                self._add(definition_of(as_meant(each.operation)), **placed)

    def _slot(self, angle: float | ParameterExpression) -> float | Parameter:
        if not isinstance(angle, ParameterExpression) or not angle.parameters:
            return float(angle)
        text = self._input(angle) if isinstance(angle, Parameter) else self._linear(angle) or self._computed(angle)
        return self.slots.of(text)

    def _input(self, parameter: Parameter) -> str:
        number = self._numbers[parameter]
        self.columns[f"a{number}"] = self._values[:, number]
        return f"a{number}"

    def _linear(self, angle: ParameterExpression) -> str | None:
        used = sorted(angle.parameters, key=self._numbers.__getitem__)
        with suppress(TypeError, ValueError, ArithmeticError, RuntimeError):  # A slope is no number, or there is none.
            slopes = [float(angle.gradient(each)) for each in used]
            offset = float(angle.bind_all(dict.fromkeys(used, 0.0)))
            last = self._values[-1, [self._numbers[each] for each in used]]
            if math.isclose(offset + last @ slopes, self._at(angle, self._values[-1:])[0], abs_tol=1e-12):
                terms = [f"{slope!r}*{self._input(each)}" for slope, each in zip(slopes, used, strict=True)]
                return " + ".join([term.removeprefix("1.0*") for term in terms] + [repr(offset)] * bool(offset))
        return None

    def _computed(self, angle: ParameterExpression) -> str:
        name = f"e{len(self.slots)}"
        self.columns[name] = self._at(angle, self._values)
        return name

    def _at(self, angle: ParameterExpression, points: Floats) -> Floats:
        used = list(angle.parameters)
        rows = points[:, [self._numbers[each] for each in used]].tolist()
        return np.array([float(angle.bind_all(dict(zip(used, row, strict=True)))) for row in rows])
