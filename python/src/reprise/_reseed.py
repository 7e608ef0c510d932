"""Keeps a forked process from drawing the random numbers that its siblings have drawn."""

import gc
import random
import sys
from contextlib import suppress


def reseed_generators() -> None:
    """Seeds afresh each of this process's generators that is Python's or NumPy's, the global ones included."""
    numpy_random = sys.modules.get("numpy.random")
    for each in gc.get_objects():
        kind = type(each)  # isinstance would wake lazy proxies.
        if issubclass(kind, random.Random):
            random.Random.seed(each)
        elif numpy_random and issubclass(kind, numpy_random.BitGenerator):
            with suppress(TypeError, ValueError):  # Another package's kind may need arguments.
                kind.__init__(each)  # A new state alone would leave the seed from which it spawns others.
