"""Saves results as JSON, and reads them back. The format is not IBM's."""

import base64
import io
import json
from datetime import datetime
from typing import Any

import numpy as np
from qiskit import QuantumCircuit, qpy
from qiskit.primitives import BitArray, DataBin, PrimitiveResult, PubResult, SamplerPubResult

from ..._wire import Json

_KEY = "__reprise__"


def _tagged(kind: str, *parts: object) -> Json:
    return {_KEY: kind, "parts": parts}


def _text(file: io.BytesIO) -> str:
    return base64.b64encode(file.getvalue()).decode()


class RuntimeEncoder(json.JSONEncoder):
    """Takes results and their parts, arrays, circuits, times and complex numbers."""

    def default(self, o: Any) -> Any:
        match o:
            case PrimitiveResult():
                return _tagged("result", list(o), o.metadata)
            case PubResult():
                return _tagged("sampled" if isinstance(o, SamplerPubResult) else "pub", o.data, o.metadata)
            case DataBin():
                return _tagged("data", dict(o.items()), o.shape)
            case BitArray():
                return _tagged("bits", o.array, o.num_bits)
            case np.ndarray():
                np.save(file := io.BytesIO(), o, allow_pickle=False)
                return _tagged("array", _text(file))
            case QuantumCircuit():
                qpy.dump(o, file := io.BytesIO())
                return _tagged("circuit", _text(file))
            case datetime():
                return _tagged("time", o.isoformat())
            case complex():
                return _tagged("complex", o.real, o.imag)
            case np.generic():
                return o.item()
        return super().default(o)


_MAKERS: dict[str, Any] = {
    "result": PrimitiveResult,
    "sampled": SamplerPubResult,
    "pub": PubResult,
    "data": lambda fields, shape: DataBin(**fields, shape=tuple(shape)),
    "bits": BitArray,
    "array": lambda text: np.load(io.BytesIO(base64.b64decode(text)), allow_pickle=False),
    "circuit": lambda text: qpy.load(io.BytesIO(base64.b64decode(text)))[0],
    "time": datetime.fromisoformat,
    "complex": complex,
}


class RuntimeDecoder(json.JSONDecoder):
    """Reads what :class:`RuntimeEncoder` wrote."""

    def __init__(self, **options: Any) -> None:
        super().__init__(object_hook=lambda it: _MAKERS[it[_KEY]](*it["parts"]) if _KEY in it else it, **options)
