"""Turns the outcomes of a sampler's pub into its result.

A label's ``places`` say where each row belongs in the flat result. An earlier release's have none: a sampler's circuits
were then in order, and an estimator's terms counted from place 0.
"""

import math
from collections.abc import Iterable, Sequence
from itertools import groupby, pairwise
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray
from qiskit.exceptions import QiskitError
from qiskit.primitives import BitArray, DataBin, SamplerPubResult

from .._wire import Json
from ..outcomes import Outcome, bits_of
from ..packed import PackedShots
from .job import provenance_of_rows

_Bits = NDArray[np.uint8]
"""A line for each shot or outcome, and a column for each of the circuit's classical bits."""


def _in_circuit_order(printed: _Bits, label: Json) -> _Bits:
    """A device puts the first bit declared rightmost. A provider's may leave out zeros on the left."""
    width = label["memory_slots"]
    bits = printed[:, ::-1][:, :width]
    if bits.shape[1] < width:
        bits = np.pad(bits, [(0, 0), (0, width - bits.shape[1])])
    return bits[:, np.argsort(label["declared"])] if "declared" in label else bits


def bits_of_texts(texts: Iterable[str], label: Json) -> _Bits:
    width = max(label["memory_slots"], 1)
    joined = "".join([text.replace(" ", "").zfill(width)[-width:] for text in texts])
    printed = np.frombuffer(joined.encode("ascii", "replace"), np.uint8).reshape(-1, width) - np.uint8(ord("0"))
    if printed.max(initial=0) > 1:
        raise QiskitError(f"circuit {label['name']!r} has outcomes that are not bits")
    return _in_circuit_order(printed, label)


def _of_shots(shots: Sequence[object], label: Json) -> _Bits:
    if not isinstance(shots, PackedShots):
        return bits_of_texts(bits_of(shots), label)
    return _in_circuit_order(shots._array(), label)


def device_names(devices: Sequence[Iterable[str | None]], shape: Sequence[int]) -> NDArray[np.str_]:
    return np.array([", ".join(map(str, dict.fromkeys(each))) for each in devices], str).reshape(shape)


def sampled(plan: Json, outcomes: list[Outcome], by_row: bool) -> SamplerPubResult:
    """With ``by_row``, the metadata names each row's devices, and gives the ``spans`` of a row that has several."""
    shape, shots = tuple(plan["shape"]), plan["metadata"]["shots"]
    twirls, twirl_shots = plan.get("twirls", (1, shots))
    size, registers = math.prod(shape), dict(plan["registers"])
    arrays = {name: np.zeros((size, shots, (len(cells) + 7) // 8), np.uint8) for name, cells in registers.items()}
    starts: list[list[tuple[int, str | None]]] = [[] for _ in range(size)]
    for number, outcome in enumerate(outcomes):
        label = outcome.label
        for position, row in zip(label.get("places", [number]), outcome.rows or [outcome], strict=True):
            bits, (place, twirl) = _of_shots(row.shots, label), divmod(position, twirls)
            if "flips" in label:
                bits = bits.copy()
                bits[:, plan["flipped"]] ^= np.array([each[twirl] == "1" for each in label["flips"]], np.uint8)
            first = twirl * twirl_shots + label.get("from", 0)
            bits = bits[: max(shots - first, 0)]  # The twirls' shots were rounded up.
            span = slice(first, first + len(bits) if "from" in label or twirls > 1 else shots)
            for name, cells in registers.items():
                arrays[name][place, span] = _big_endian(bits, cells)
            starts[place].append((first, row.device))
    data = {
        name: BitArray(array.reshape(*shape, *array.shape[1:]), len(registers[name])) for name, array in arrays.items()
    }
    where = _sources(starts, shape, shots) if by_row else {}
    return SamplerPubResult(
        DataBin(**data, shape=shape), metadata=plan["metadata"] | where | provenance_of_rows(outcomes)
    )


def _sources(starts: list[list[tuple[int, str | None]]], shape: tuple[int, ...], shots: int) -> Json:
    """Takes for each row the first shot of each of its pieces, with the device."""
    starts = [[next(same) for _, same in groupby(sorted(each, key=itemgetter(0)), itemgetter(1))] for each in starts]
    spans = [
        (index, slice(first, end), device)
        for index, of_row in zip(np.ndindex(shape), starts, strict=True)
        if len(of_row) > 1
        for (first, device), (end, _) in pairwise([*of_row, (shots, None)])
    ]
    return {"devices": device_names([[device for _, device in of_row] for of_row in starts], shape), "spans": spans}


def _big_endian(bits: _Bits, cells: list[int]) -> _Bits:
    """Packing a flat array is several times faster than packing along an axis."""
    padding = -len(cells) % 8
    padded = np.zeros((len(bits), padding + len(cells)), np.uint8)
    is_run = bool(cells) and cells == list(range(cells[0], cells[-1] + 1))
    padded[:, padding:] = (bits[:, cells[0] : cells[-1] + 1] if is_run else bits[:, cells])[:, ::-1]
    return np.packbits(padded.ravel()).reshape(len(bits), padded.shape[1] // 8)
