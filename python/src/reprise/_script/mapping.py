"""Cuts a map of steps into shares, which helpers on runners may compute. helpers.go has the other half."""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any

from . import host, steps, surroundings
from .strands import entered

# As mapMark and MaxShares in internal/script.
_MAPPED, MAX_SHARES = "mapped:", 256


def run(function: Callable[..., Any], calls: Sequence[tuple[Any, ...]], shares: int) -> list[Any]:
    name, shares = host.strand().child(_MAPPED), max(min(shares, len(calls)), 1)
    parts = [calls[start:end] for start, end in pairwise(len(calls) * n // shares for n in range(shares + 1))]

    def compute(share: int) -> list[Any]:
        results = []
        with entered(f"{name}/{share}", host.line()):
            for n, args in enumerate(parts[share], len(calls) * share // shares):
                with steps.drawing_apart(function, f"{name}#{n}"):
                    results.append(steps.run(function, args, {}))
        return results

    reads = surroundings.digest(function) if shares > 1 else ""
    if (own := host.tell("map", name=name, hash=reads, body=[len(part) for part in parts]).get("answer")) is not None:
        compute(own)
        host.tell("helped")  # It never returns.
    return [result for share in range(shares) for result in compute(share)]
