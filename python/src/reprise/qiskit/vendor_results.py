"""Finds each command's shots in the Result of a vendor's job, whose circuits were named by their commands' ids."""

import functools
import random
import re
from collections import Counter
from collections.abc import Sequence

from qiskit.result import Result

from .. import provider
from .._wire import Json
from .listing import shot_reader, written_bits

_COMMAND_ID = re.compile(r"\d+(\.\d+){2,3}")


def positions(result: Result, ids: Sequence[str]) -> dict[str, int]:
    """Leaves out each command that has no result, or none that is surely its own.

    Order decides only if the number of results is right, and no name contradicts it.
    """
    names = [_name(each.header) for each in result.results]
    if len(names) == len(ids) and all(a == b or not _COMMAND_ID.fullmatch(a) for a, b in zip(names, ids, strict=True)):
        return {each: n for n, each in enumerate(ids)}
    sole = {name for name, times in Counter(names).items() if times == 1}.intersection(ids)
    return {name: n for n, name in enumerate(names) if name in sole}


def _name(header: object) -> str:
    return str(header.get("name") if isinstance(header, dict) else getattr(header, "name", None))


def shots_in(data: Json, command: provider.Command) -> provider.Sampled:
    """Keeps the backend's order wherever it gives one, whether or not it has an option to ask for that."""
    memory = data.get("memory")
    shots = list(memory) if memory is not None and (command.stream or "counts" not in data) else []
    if len(shots) != command.shots or not isinstance(shots[0], str):
        measures = any(True for _ in written_bits(command.circuit["instructions"]))
        counts = data["counts"] if measures or "counts" in data else {"0x0": command.shots}
        shots = list(Counter(counts).elements())
        random.shuffle(shots)  # A sorted order would look like a drift that never happened.
    return provider.Sampled(list(map(functools.cache(shot_reader(command.circuit)), shots)))
