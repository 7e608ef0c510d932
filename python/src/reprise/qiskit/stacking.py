"""Runs a row of pubs that differ only in their values and observables as one, with a further axis in front."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import groupby
from typing import Any, TypeVar

import numpy as np
from qiskit.primitives import BindingsArray, DataBin, ObservablesArray, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub

from .._script import edition
from .._wire import Json
from ..outcomes import Outcome
from .job import origin, provenance_of_rows

Pub = TypeVar("Pub", SamplerPub, EstimatorPub)

# Fewer gain little, and so keep commands of their own.
_FEWEST = 8


def stacked(pubs: Iterable[Pub]) -> Iterator[tuple[Pub, int]]:
    """Yields pubs, each with how many it stands for, or with 0 if it is as given."""
    for _, alike in groupby(pubs, _likeness):
        first = (row := list(alike))[0]
        if len(row) < _FEWEST or not first.circuit.num_parameters or not first.size:
            yield from ((each, 0) for each in row)
            continue
        parameters, axes = tuple(first.circuit.parameters), len(first.shape)
        values = _stack([each.parameter_values.as_array(parameters) for each in row], axes + 1)
        bindings = BindingsArray({parameters: values})
        if isinstance(first, SamplerPub):
            yield SamplerPub(first.circuit, bindings, first.shots, validate=False), len(row)
        else:
            observables = ObservablesArray(_stack([each.observables.sparse_observables_array() for each in row], axes))
            yield EstimatorPub(first.circuit, observables, bindings, first.precision, validate=False), len(row)


def _likeness(pub: SamplerPub | EstimatorPub) -> object:
    own = pub.shots if isinstance(pub, SamplerPub) else (pub.precision, pub.observables.shape)
    return id(pub.circuit), pub.parameter_values.shape, own


def _stack(arrays: list[Any], axes: int) -> Any:
    """Gives each so many axes first, as broadcasting would."""
    return np.stack(arrays).reshape(len(arrays), *[1] * (axes - arrays[0].ndim), *arrays[0].shape)


def unstacked(whole: PubResult, plan: Json, outcomes: Sequence[Outcome]) -> Iterator[PubResult]:
    """All that a pub's result says of its origin comes from its own rows."""
    twirls = plan.get("twirls", 1)  # A sampler's plan has their shots too.
    of_pub = _dealt(
        outcomes, whole.data.size // whole.data.shape[0] * (twirls if isinstance(twirls, int) else twirls[0])
    )
    for n in range(whole.data.shape[0]):
        data = {name: each[n, ...] if isinstance(each, np.ndarray) else each[n] for name, each in whole.data.items()}
        metadata = _part(whole.metadata, n)
        if not edition.is_before(2):
            metadata |= (origin if "commands" in metadata else provenance_of_rows)(of_pub[n])
            if calibration := metadata.get("calibration"):
                used = (metadata["device"] or "").split(", ")
                own = {name: each for name, each in calibration["devices"].items() if name in used}
                metadata["calibration"] = calibration | {"devices": own}
        if "spans" in metadata:
            metadata["spans"] = [(at[1:], *rest) for at, *rest in metadata["spans"] if at[0] == n]
        metadata["circuit_metadata"] = dict(metadata["circuit_metadata"])
        yield type(whole)(DataBin(**data, shape=whole.data.shape[1:]), metadata=metadata)


def _dealt(outcomes: Sequence[Outcome], places: int) -> dict[int, list[Outcome]]:
    """Returns for each pub, of so many places, its commands with only its rows."""
    of_pub = defaultdict(list)
    for outcome in outcomes:
        rows = defaultdict(list)
        for place, row in zip(outcome.label["places"], outcome.rows or [outcome], strict=True):
            rows[place // places].append(row)
        for n, own in rows.items():
            of_pub[n].append(replace(outcome, rows=own))
    return of_pub


def _part(metadata: dict[Any, Any], n: int) -> dict[Any, Any]:
    """Its only arrays are those that have a value for each of the result's."""
    return {
        key: value[n, ...]
        if isinstance(value, np.ndarray)
        else _part(value, n)
        if key in ("resilience", "zne")
        else value
        for key, value in metadata.items()
    }
