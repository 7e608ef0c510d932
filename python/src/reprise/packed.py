"""The single shots of a sweep's row."""

from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import Any, overload


class PackedShots(Sequence[str]):
    """Reads like a list of each shot's bits.

    ``text`` has each shot as a hexadecimal number of so many ``digits``, and ``registers`` the size of each group of
    its bits, from the left.
    """

    def __init__(self, text: str, registers: Sequence[int]) -> None:
        self.text, self.registers = text, registers
        self.digits = max((sum(registers) + 3) // 4, 1)
        self._edges = [0, *accumulate(registers)]

    def __len__(self) -> int:
        return len(self.text) // self.digits

    @overload
    def __getitem__(self, which: int) -> str: ...

    @overload
    def __getitem__(self, which: slice) -> list[str]: ...

    def __getitem__(self, which: int | slice) -> str | list[str]:
        if isinstance(which, slice):
            return [self[each] for each in range(len(self))[which]]
        start = range(len(self))[which] * self.digits
        return self._bits(self.text[start : start + self.digits])

    def __iter__(self) -> Iterator[str]:
        return map(cache(self._bits), self._numbers())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, list | PackedShots) and list(self) == list(other)

    def __repr__(self) -> str:
        return f"<{len(self):,} shots: {', '.join(self[:4])}{', ...' * (len(self) > 4)}>"

    def counts(self) -> dict[str, int]:
        return {self._bits(number): count for number, count in sorted(Counter(self._numbers()).items())}

    def _array(self) -> Any:
        """Has a line for each shot, with four bits for each digit. It needs NumPy."""
        import numpy as np

        packed = np.frombuffer(bytes.fromhex(self.text + "0" * (len(self.text) % 2)), np.uint8)
        return np.unpackbits(packed, count=4 * len(self.text)).reshape(len(self), -1)

    def _numbers(self) -> Iterator[str]:
        return map("".join, zip(*[iter(self.text)] * self.digits, strict=True))

    def _bits(self, number: str) -> str:
        bits = f"{int(number, 16):0{self._edges[-1]}b}"
        return " ".join(bits[start:end] for start, end in pairwise(self._edges))
