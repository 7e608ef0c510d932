"""Pickles a step's result. One that holds a generator of the script's keeps it, as a copy would repeat its numbers."""

import pickle
from collections.abc import Mapping
from typing import IO, Any


def _generator(key: str) -> Any:
    raise pickle.UnpicklingError(f"only its own script has the generator {key}")


class Pickler(pickle.Pickler):
    def __init__(self, file: IO[bytes], generators: Mapping[str, Any]) -> None:
        super().__init__(file, protocol=5)
        self._keys = {id(each): key for key, each in generators.items()}
        self.named: set[str] = set()
        """The keys of the generators that the result holds."""

    def reducer_override(self, value: Any) -> Any:
        if (key := self._keys.get(id(value))) is None:
            return NotImplemented
        self.named.add(key)
        return _generator, (key,)


class Unpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], generators: Mapping[str, Any]) -> None:
        super().__init__(file)
        self._generators = generators

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _generator.__name__):
            return self._generators.__getitem__
        return super().find_class(module, name)
