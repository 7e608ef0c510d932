"""Makes sweeps of a pub's points, and cuts them up. A command's label has the ``places`` of its rows in the result."""

from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import accumulate, chain, pairwise
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit.primitives import BindingsArray

from .._batching import MAX_SHOTS
from ..session import Command
from .binding import bindable
from .errors import CannotRun
from .shortening import shortened
from .template import Slots, Template
from .twirling import Twirl

# At 25 bytes each, these fill a batch, and one of a session's messages.
_MAX_NUMBERS, _COMMAND_NUMBERS = 2_500_000, 20_000
# A sweep with so many rows for each device is cut evenly, so that all circuits of one point meet on one device.
_EVEN_ROWS = 8
# Each piece of a long row repeats the circuit's text.
_PIECE_SHOTS, _PIECES_TEXT_BYTES = 65_536, 256 << 10


def check_size(numbers: int) -> None:
    if numbers > _MAX_NUMBERS:
        raise CannotRun(f"the run needs {numbers:,} numbers, over the limit of {_MAX_NUMBERS:,}; split it into several")


def numbers_in(commands: Iterable[Command]) -> int:
    return sum(_rows(each) * (len(each.inputs) + 1) for each in commands)


class Points:
    """The parameter values of pub ``n``, numbered as in a flat array."""

    def __init__(self, n: int | None, circuit: QuantumCircuit, values: BindingsArray, shots: int) -> None:
        if shots > MAX_SHOTS:
            raise CannotRun(f"shots is {shots} in pub {n}; give a whole number from 1 to {MAX_SHOTS:,}")
        self._n, self._circuit, self._shots = n, circuit, shots
        parameters, self.count = list(circuit.parameters), values.size
        check_size(self.count * (len(parameters) + 1))
        self._values = values.as_array(parameters).reshape(self.count, len(parameters))
        for point, column in np.argwhere(~np.isfinite(self._values))[:1]:
            where = f"parameter {parameters[column].name} is {self._values[point, column]} at point {point} of pub {n}"
            raise CannotRun(f"{where}; give a finite number")
        self._template = Template.of(circuit, self._values)
        for angles in self._template.columns.values() if self._template else ():
            for point in np.flatnonzero(~np.isfinite(angles))[:1]:
                raise CannotRun(f"an angle is {angles[point]} at point {point} of pub {n}; give other values there")
        self._exported: dict[Hashable, Command] = {}

    def commands(
        self,
        points: Sequence[int],
        places: Sequence[int],
        basis: Hashable = None,
        measured: Callable[[QuantumCircuit, Slots], QuantumCircuit] = lambda circuit, _: circuit,
        twirl: Twirl | None = None,
        **label: Any,
    ) -> Iterator[Command]:
        """Yields what runs the ``measured`` circuit at those points. Calls with one ``basis`` must measure alike."""
        twirls = twirl.columns if twirl else {}  # Measuring adds to them.
        if template := self._template:
            if basis not in self._exported:
                circuit = measured(template.circuit, template.slots)
                self._exported[basis] = shortened(template.slots.command(circuit, template.columns | twirls))
            inputs = {name: column[points] for name, column in template.columns.items()}
            command = self._labelled(replace(self._exported[basis], inputs=inputs), places=list(places), **label)
            yield _twirled(command, twirl)
            return
        for point, place in zip(points, places, strict=True):
            bound, slots = bindable(self._circuit).assign_parameters(self._values[point]), Slots()
            command = self._labelled(shortened(slots.command(measured(bound, slots), twirls)), places=[place], **label)
            yield _twirled(command, twirl)

    def _labelled(self, command: Command, **label: Any) -> Command:
        label = command.label | label | {"pub": self._n}
        label.pop("metadata", None)  # the pub's plan has it
        return replace(command, shots=self._shots, label=label)


def _twirled(command: Command, twirl: Twirl | None) -> Command:
    """Repeats each row for each of a twirl's."""
    if not twirl or not twirl.columns:
        return command
    check_size(_rows(command) * twirl.rows * (len(command.inputs) + len(twirl.columns) + 1))
    inputs = {name: np.repeat(np.asarray(column), twirl.rows) for name, column in command.inputs.items()}
    inputs |= {name: np.tile(column, _rows(command)) for name, column in twirl.columns.items()}
    places = [place * twirl.rows + row for place in command.label["places"] for row in range(twirl.rows)]
    return replace(command, inputs=inputs, label=command.label | {"places": places})


def _rows(command: Command) -> int:
    return len(command.label["places"])


def _cut(command: Command, start: int, end: int) -> Command:
    inputs = {name: np.asarray(column)[start:end] for name, column in command.inputs.items()}
    return replace(command, inputs=inputs, label=command.label | {"places": command.label["places"][start:end]})


def _evenly(count: int, parts: int) -> list[int]:
    return [count * part // parts for part in range(parts + 1)]


def dealt(commands: Sequence[Command], devices: int) -> list[list[Command]]:
    """Gives each device about the same number of shots, in commands that fit a message."""
    check_size(numbers_in(commands))
    share = sum(_rows(each) * (each.shots or 0) for each in commands) // devices
    hands: list[list[Command]] = [[] for _ in range(devices)]
    loads = [0] * devices
    for command in (piece for whole in commands for piece in _by_shots(whole, share, devices)):
        rows = _rows(command)
        edges = _evenly(rows, devices) if rows >= _EVEN_ROWS * devices else _levelling(rows, command.shots or 0, loads)
        for device, (first, end) in enumerate(pairwise(edges)):
            hands[device] += _fitting(command, first, end)
            loads[device] += (end - first) * (command.shots or 0)
    return hands


def dealt_by_point(commands: Sequence[Command], devices: int, twirls: Sequence[int]) -> list[list[Command]]:
    """Is like ``dealt``, but keeps all rows of a point on one device, in order. Takes each pub's number of twirls."""
    points = [[(c.label["pub"], place // twirls[c.label["pub"]]) for place in c.label["places"]] for c in commands]
    ranked = sorted(set(chain(*points)))
    device_of = {point: rank * devices // len(ranked) for rank, point in enumerate(ranked)}
    hands: list[list[Command]] = [[] for _ in range(devices)]
    for command, its in zip(commands, points, strict=True):
        edges = np.searchsorted([device_of[point] for point in its], range(devices + 1)).tolist()
        for hand, (first, end) in zip(hands, pairwise(edges), strict=True):
            hand += _fitting(command, first, end)
    return hands


def _fitting(command: Command, first: int, end: int) -> list[Command]:
    step = max(_COMMAND_NUMBERS // (len(command.inputs) + 1), 1)
    return [_cut(command, start, min(start + step, end)) for start in range(first, end, step)]


def _levelling(rows: int, shots: int, loads: list[int]) -> list[int]:
    """Returns the edges that give each row to the device with the least to do."""
    counts = [0] * len(loads)
    for _ in range(rows):
        counts[min(range(len(loads)), key=lambda device: loads[device] + counts[device] * shots)] += 1
    return [0, *accumulate(counts)]


def pipelined(commands: Iterable[Command]) -> list[Command]:
    """Cuts a sampler's long rows, so that the device takes one piece's shots while the last one's are on their way."""
    return [
        piece for each in commands for piece in _by_shots(each, _PIECE_SHOTS, _PIECES_TEXT_BYTES // len(each.program))
    ]


def _by_shots(command: Command, longest: int, most_pieces: int) -> Iterator[Command]:
    """Cuts a sampler's rows into pieces of up to so many shots. Each says which shot it is ``from``."""
    shots, start = command.shots or 0, command.label.get("from", 0)
    pieces = min(-(-shots // max(longest, 1)), most_pieces) if command.packed else 1
    if pieces <= 1:
        yield command
        return
    for first, end in pairwise(_evenly(shots, pieces)):
        yield replace(command, shots=end - first, label=command.label | {"from": start + first})


def row_by_row(commands: Iterable[Command]) -> Iterator[Command]:
    """Is for a booking that an earlier release made, which knows no sweeps."""
    for command in commands:
        if not command.inputs:
            yield replace(command, packed=False)
            continue
        for row in range(_rows(command)):
            single = _cut(command, row, row + 1)
            if row:
                single.label.pop("pubs", None)
            yield replace(
                single, inputs={name: np.asarray(one)[0] for name, one in single.inputs.items()}, packed=False
            )
