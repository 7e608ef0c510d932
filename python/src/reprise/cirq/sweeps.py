"""Makes commands of a circuit and its points. Their labels hold all that is needed to read the results."""

import math
from collections.abc import Iterator, Mapping, Sequence
from numbers import Real
from typing import Any

import cirq
import sympy

from .._inputs import MAX_ROWS
from .._wire import Json, encode_json
from ..session import Command
from .export import Export
from .gates import NeedsNumbers

_COMMAND_BYTES, _NUMBER_BYTES = 3 << 20, 25


def commands_of(
    circuit: cirq.AbstractCircuit, points: Sequence[cirq.ParamResolver], physical: Mapping[cirq.Qid, int] | None
) -> Iterator[Command]:
    """Yields one sweep, unless it is too large for a command, or a symbol is in something other than an angle."""
    try:
        exports = [(Export(circuit, physical), points)]
    except NeedsNumbers:
        exports = [(Export(cirq.resolve_parameters(circuit, point), physical), [point]) for point in points]
    for export, its in exports:
        # Only an input can say how many rows there are.
        columns = _columns(export.angles, its) or ({"e0": [0.0] * len(its)} if len(its) > 1 else {})
        text, params = export.text(columns), [_plain(point) for point in its]
        row_bytes = _NUMBER_BYTES * len(columns) + max((len(encode_json(each).encode()) for each in params), default=0)
        step = min(max((_COMMAND_BYTES - len(text)) // (row_bytes + 1), 1), MAX_ROWS)
        for rows in (slice(first, first + step) for first in range(0, len(its), step)):
            label = {"measurements": export.measurements, "params": params[rows]}
            yield Command(text, {name: column[rows] for name, column in columns.items()}, label=label, packed=True)


def _plain(point: cirq.ParamResolver) -> Json:
    values: Mapping[Any, Any] = point.param_dict
    return {str(k): float(v) if isinstance(v, Real) and math.isfinite(v) else str(v) for k, v in values.items()}


def _columns(angles: Mapping[Any, str], points: Sequence[cirq.ParamResolver]) -> dict[str, list[float]]:
    symbols = sorted({symbol for angle in angles for symbol in angle.free_symbols}, key=str)
    # Unlike NumPy's, the functions of math give the same bits on every processor, as a script's rerun needs.
    compute = sympy.lambdify([symbols], list(angles), ["math", "sympy"], dummify=True) if angles else list
    rows = []
    for n, point in enumerate(points):
        values = [_value(point, symbol.name, n) for symbol in symbols]
        try:
            rows.append([float(angle) for angle in compute(values)])
            if not all(map(math.isfinite, rows[-1])):
                raise ValueError("it is not finite")
        except (ArithmeticError, TypeError, ValueError) as error:
            raise ValueError(f"an angle is no real number at point {n} ({error}); give other values there") from error
    return {name: [row[n] for row in rows] for n, name in enumerate(angles.values())}


def _value(point: cirq.ParamResolver, name: str, n: int) -> float:
    value: Any = point.value_of(name)
    if getattr(value, "free_symbols", None):
        raise ValueError(f"the symbol {name} has no value at point {n}")
    if (number := complex(value)).imag:
        raise ValueError(f"the symbol {name} is {value} at point {n}; give a real number")
    return number.real
