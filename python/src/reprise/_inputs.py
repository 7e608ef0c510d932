"""Checks the values of a circuit's inputs."""

import math
from collections.abc import Collection, Mapping, Sequence
from numbers import Complex, Integral
from typing import Any

Inputs = Mapping[str, float | Collection[float]]
"""A number for each input, or in a sweep a list or array, with a number for each row."""

# A provider gets a text that ends so with numbers for its angles. provider/angles.go has the form that they must have.
TEMPLATE_MARK = "// Each row has numbers for these inputs.\n"
MAX_ROWS = 100_000
# No more can fit a command, however short they are.
_MAX_NUMBERS = 1 << 20


class _NotANumber(TypeError, ValueError):
    """Text is the wrong type for an input, though ``float`` calls it a wrong value."""


def encode_inputs(inputs: Mapping[str, Any]) -> tuple[dict[str, float | list[float]], int | None]:
    """Returns plain values, and how many rows they have if any is a list."""
    lengths = {name: len(value) for name, value in inputs.items() if _is_list(value)}
    first, rows = next(iter(lengths.items()), (None, None))
    for name, length in lengths.items():
        if not 1 <= length <= MAX_ROWS:
            raise ValueError(f"input {name} has {length:,} values; a sweep has from 1 to {MAX_ROWS:,} rows")
        if length != rows:
            raise ValueError(f"input {first} has {rows} values, and {name} has {length}; give each one for each row")
    if (numbers := sum(lengths.values())) > _MAX_NUMBERS:
        raise ValueError(f"a sweep of {numbers:,} numbers is too large for one command; submit its rows in several")
    return {name: (_column if name in lengths else _number)(name, value) for name, value in inputs.items()}, rows


def _is_list(value: object) -> bool:
    is_text = isinstance(value, str | bytes | bytearray)
    return not is_text and (isinstance(value, Sequence) or getattr(value, "ndim", 0) > 0)


def _column(name: str, values: Any) -> list[float]:
    if getattr(values, "ndim", 1) > 1:
        raise _NotANumber(f"input {name} has the shape {values.shape}; give a flat array, with a number for each row")
    listed = values.tolist() if hasattr(values, "tolist") else values
    return [
        value if type(value) is float and math.isfinite(value) else _number(f"{name}[{row}]", value)
        for row, value in enumerate(listed)
    ]


def _number(name: str, value: Any) -> float:
    """Inputs travel as floats. Neither "0110" nor a number that would be rounded may pass for one."""
    if isinstance(value, str | bytes | bytearray):
        raise _NotANumber(f"input {name} is {value!r}; give a number, such as 0b0110 for bits")
    if isinstance(value, Complex) and value.imag:  # NumPy's would lose that part.
        raise _NotANumber(f"input {name} is {value!r}; give a real number")
    if isinstance(value, Integral) and (abs(int(value)) >> 1023 or int(float(value)) != int(value)):
        raise ValueError(f"input {name} is a whole number that a float cannot hold exactly; write it in the circuit")
    if _is_list(value) or not (hasattr(value, "__float__") or hasattr(value, "__index__")):
        raise _NotANumber(f"input {name} is a {type(value).__name__}; give a number, or a flat list of numbers")
    if not math.isfinite(number := float(value)):
        raise ValueError(f"input {name} is {number}; give a finite number")
    return number
