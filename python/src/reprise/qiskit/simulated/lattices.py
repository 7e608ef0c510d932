"""The coupled pairs of heavy-hexagon processors, numbered row by row as IBM's are."""

from itertools import count, pairwise

Pairs = list[tuple[int, int]]


def _heavy_hexagons(rows: list[range], bridged: tuple[range, range], loose_end: bool = False) -> Pairs:
    """Takes each row's columns, and those in which a qubit joins an even row, and an odd one, to the next."""
    numbers, pairs = count(), Pairs()
    above: dict[int, int] = {}
    for n, columns in enumerate(rows):
        row = {column: next(numbers) for column in columns}
        pairs += [*pairwise(row.values()), *((bridge, row[column]) for column, bridge in above.items())]
        above = {column: next(numbers) for column in bridged[n % 2] if loose_end or n < len(rows) - 1}
        pairs += [(row[column], bridge) for column, bridge in above.items()]
    return pairs


_OUTER, _INNER = range(0, 15, 4), range(2, 15, 4)

LATTICES: dict[int, Pairs] = {
    127: _heavy_hexagons([range(14), *[range(15)] * 5, range(1, 15)], (_OUTER, _INNER)),
    133: _heavy_hexagons([range(15)] * 7, (_OUTER, _INNER), loose_end=True),
    156: _heavy_hexagons([range(16)] * 8, (range(3, 16, 4), range(1, 16, 4))),
}
"""By the number of qubits."""
