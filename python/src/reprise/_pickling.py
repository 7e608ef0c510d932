"""Lets handles be passed to other processes, as to a pool that does not fork."""

import secrets
import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._transport import Transport

Recipe = tuple[Callable[..., "Portable"], tuple[object, ...]]

_known: "weakref.WeakValueDictionary[str, Portable]" = weakref.WeakValueDictionary()
# A pool pickles its arguments again for every task, and each copy would open connections and read the log anew.
_recent: "deque[Portable]" = deque(maxlen=64)


class Portable(ABC):
    """Is pickled as the way to make it again. All pickles of one object give one object in each process."""

    _transport: "Transport"

    @abstractmethod
    def _recipe(self) -> Recipe:
        """Following it must not fail or use the network: a pool waits for ever for a task that it cannot unpickle."""

    @property
    def _spent(self) -> bool:
        """Says whether its client has been closed. Its pickles then give a new object."""
        return self._transport._spent

    def _arrived(self) -> None:  # noqa: B027
        """Is called on a copy that has been made from a recipe."""

    def __reduce__(self) -> tuple[Any, ...]:
        name = vars(self).setdefault("_pickled_as", secrets.token_hex(16))
        _known[name] = self
        return _arrive, (name, *self._recipe())


def _arrive(name: str, make: Callable[..., Portable], arguments: tuple[object, ...]) -> Portable:
    if (found := _known.get(name)) is None or found._spent:
        _known[name] = found = make(*arguments)
        vars(found)["_pickled_as"] = name
        found._arrived()
        _recent.append(found)
    return found
