"""The statistics of an estimator's shots. measuring.py describes the labels."""

from collections.abc import Sequence
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from ..outcomes import Outcome
from .readout import bits_of_texts
from .template import Floats

Signs = NDArray[np.int8]


class Tally:
    """The counts of one circuit at some points, with so many ``twirls`` each. An entry is one count of one row."""

    def __init__(self, outcomes: Sequence[Outcome], twirls: int) -> None:
        rows = [row for outcome in outcomes for row in outcome.rows or [outcome]]
        self._twirls = twirls
        self._bits = np.concatenate([_unflipped(outcome) for outcome in outcomes])
        self._counts = np.fromiter(chain.from_iterable(row.counts.values() for row in rows), float)[:, None]
        edges = np.cumsum([0, *(len(row.counts) for row in rows)])
        self._rows, self._points = edges[:-1], edges[:-1:twirls]
        self._shots = np.add.reduceat(self._counts, self._points)  # A device may discard some.
        self.point_of = np.repeat(np.arange(len(self._points)), np.diff(edges[::twirls]))
        """The point of each entry."""
        self.places = np.concatenate([each.label.get("places", [0]) for each in outcomes])[::twirls] // twirls
        self.devices = [[row.device for row in rows[n : n + twirls]] for n in range(0, len(rows), twirls)]

    def signs(self, bits: Sequence[int]) -> Signs:
        """The parity of some classical bits in each entry, as 1 or -1."""
        signs: Signs = 1 - 2 * np.bitwise_xor.reduce(self._bits[:, list(bits)], axis=1).astype(np.int8)
        return signs

    def means(self, values: Floats | Signs) -> Floats:
        """Takes a line of values for each entry, and returns one for each point."""
        means: Floats = np.add.reduceat(self._counts * values, self._points) / self._shots
        return means

    def variances(self, values: Floats | Signs, weight: Floats | float = 1.0) -> Floats:
        """Returns two variances of the means: the whole, and what it would be if all shots were independent.

        The shots of one twirl are not, so the whole is the spread between twirls, unless that is less by chance.
        Shots that agree prove no certainty, so each is at least as if one had differed in the sign of most ``weight``.
        """
        deviations = values - self.means(values)[self.point_of]
        weighted = self._counts * deviations
        of_shots = np.add.reduceat(weighted * deviations, self._points) / np.maximum(self._shots - 1, 1) / self._shots
        of_shots = np.maximum(of_shots, (2 * weight / self._shots) ** 2)
        if self._twirls == 1:
            return np.array([of_shots, of_shots])
        squares = (np.add.reduceat(weighted, self._rows) ** 2).reshape(len(self._points), self._twirls, -1)
        of_twirls = squares.sum(axis=1) / self._shots**2 * self._twirls / (self._twirls - 1)
        return np.array([np.maximum(of_twirls, of_shots), of_shots])


def _unflipped(outcome: Outcome) -> NDArray[np.uint8]:
    label, counted = outcome.label, [row.counts for row in outcome.rows or [outcome]]
    bits = bits_of_texts(chain.from_iterable(counted), label)
    if flips := label.get("flips"):
        of_twirl = (np.array([list(each) for each in flips]) == "1").T
        of_row = of_twirl[np.array(label["places"]) % len(of_twirl)]
        bits[:, -len(flips) :] ^= np.repeat(of_row, [len(each) for each in counted], axis=0)
    return bits
