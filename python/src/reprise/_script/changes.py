"""Keeps what a step has put in the script's variables and containers, so that a resume can skip it and do the same."""

import base64
import operator
import pickle
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from numbers import Number
from types import CellType, FunctionType, MethodType
from typing import Any

from .reach import Reach
from .traces import ATOMS, is_holder

# A step that puts more there runs again.
_MAX_BYTES = 64 << 10
_ABSENT = object()

Change = tuple[int, Any, Any]
"""Has a holder's number, one of its keys, and the value there."""


class _Variables:
    """Has the variables that a call reaches as items, by the names of their parts."""

    def __init__(self, reach: Reach) -> None:
        self._owners = reach.owners

    def get(self, part: str, default: object = _ABSENT) -> Any:
        owner, name = self._owners[part]
        if isinstance(owner, CellType):
            return owner.cell_contents
        return (owner if isinstance(owner, dict) else vars(owner)).get(name, default)

    def copy(self) -> dict[str, Any]:
        return {part: self.get(part) for part in self._owners}

    def __setitem__(self, part: str, value: object) -> None:
        owner, name = self._owners[part]
        if isinstance(owner, dict):
            owner[name] = value
        else:
            setattr(owner, "cell_contents" if isinstance(owner, CellType) else name, value)


def _objects(values: Iterable[Any], seen: set[int]) -> Iterator[Any]:
    """Yields what the script's own containers hold, in one order in every start in which they are the same."""
    pending = list(values)
    while pending:
        kind: Any = type(each := pending.pop())
        if kind in ATOMS or id(each) in seen or issubclass(kind, type):
            continue
        seen.add(id(each))
        yield each
        if not is_holder(kind):
            continue
        held: Iterable[Any] = ()
        if issubclass(kind, dict):
            held = dict.values(each)
        elif kind in (list, tuple, deque):
            held = each
        elif kind is MethodType:
            held = [each.__self__]
        elif kind is partial:
            held = [each.func, each.args, each.keywords]
        else:
            with suppress(AttributeError):
                held = [object.__getattribute__(each, "__dict__")]
        if not ATOMS.issuperset(map(type, held)):
            pending += held


def _holders(reach: Reach) -> list[Any]:
    found = _objects(reach.values.values(), set())
    return [_Variables(reach), *(each for each in found if type(each) is list or issubclass(type(each), dict))]


def mutables(reach: Reach, prefix: str) -> dict[str, Any]:
    """Has a key for each object that a call reaches, and that a copy cannot stand for."""
    numpy, seen = sys.modules.get("numpy"), set[int]()
    fixed = (tuple, frozenset, Number, FunctionType, MethodType, *([numpy.generic] if numpy else []))
    return {
        f"{prefix}{part} {n} {type(each).__name__}": each
        for part, value in reach.values.items()
        if part not in reach.printed
        for n, each in enumerate(each for each in _objects([value], seen) if not issubclass(type(each), fixed))
    }


def _copy(holder: Any) -> Any:
    return dict(dict.items(holder)) if isinstance(holder, dict) else holder.copy()


def _get(holder: Any, key: Any) -> Any:
    if isinstance(holder, list):
        return holder[key] if key < len(holder) else _ABSENT
    return dict.get(holder, key, _ABSENT) if isinstance(holder, dict) else holder.get(key, _ABSENT)


def _can_undo(holder: Any, before: Any) -> bool:
    """Says whether putting values back runs none of the script's code, and keeps the order of the keys."""
    if not isinstance(holder, dict):
        return True
    keys = list(dict.keys(holder))[: len(before)]
    is_plain = type(holder).__setitem__ is dict.__setitem__
    return is_plain and len(keys) == len(before) and all(map(operator.is_, keys, before))


def _put(holders: list[Any], changes: Iterable[Change]) -> list[Change]:
    """Returns the changes that undo these."""
    undoing = []
    for number, key, value in changes:
        holder = holders[number]
        undoing.append((number, key, _get(holder, key)))
        if value is _ABSENT and isinstance(holder, dict):
            dict.__delitem__(holder, key)
        elif value is _ABSENT:
            del holder[key]
        elif isinstance(holder, list):
            holder[key : key + 1] = [value]
        else:
            holder[key] = value
    return undoing[::-1]


class Holdings:
    """What the holders that a call reaches had before it."""

    def __init__(self, reach: Reach) -> None:
        self._reach, self._holders = reach, _holders(reach)
        self._copies = list(map(_copy, self._holders))

    def _changes(self) -> Iterator[Change]:
        for number, (holder, before) in enumerate(zip(self._holders, self._copies, strict=True)):
            now = _copy(holder)
            for key, value in enumerate(now) if isinstance(now, list) else now.items():
                if _get(before, key) is not value:
                    yield number, key, value

    def _undo(self, changes: list[Change]) -> list[Change] | None:
        """Returns the changes that take this back, or None if it cannot be done."""
        if not all(_can_undo(self._holders[n], self._copies[n]) for n in {n for n, _, _ in changes}):
            return None
        return _put(self._holders, [(n, key, _get(self._copies[n], key)) for n, key, _ in reversed(changes)])

    def replace(self, saved: str, parts: dict[str, str]) -> bool:
        """Puts another call's changes in place of this one's, if that leaves the reach with those parts."""
        with suppress(ValueError):  # It has deleted a closure's variable.
            if (undone := self._undo(list(self._changes()))) is not None:
                if repeat(self._reach, saved, parts) if saved else self._reach.again().parts == parts:
                    return True
                _put(self._holders, undone)
        return False

    def since(self, last: Reach, earlier: set[int]) -> str:
        """Returns "" unless all that has changed is new, plain data, which a copy can stand for.

        ``earlier`` has the ids of the objects that the call found. No other thread may be running.
        """
        with suppress(ValueError):  # It has deleted a closure's variable.
            changes = list(self._changes())
            if _are_new_data(changes, earlier | last.shared) and len(data := pickle.dumps(changes)) <= _MAX_BYTES:
                if (undone := self._undo(changes)) is None:
                    return ""
                are_all = self._reach.again().parts == self._reach.parts
                _put(self._holders, undone)
                return base64.b64encode(data).decode() * are_all
        return ""


def _are_new_data(changes: list[Change], others: set[int]) -> bool:
    numpy, room = sys.modules.get("numpy"), _MAX_BYTES
    pending = [each for _, *pair in changes for each in pair]
    while pending and (room := room - 1) > 0:
        kind: Any = type(each := pending.pop())
        if kind in ATOMS or (numpy and issubclass(kind, numpy.number | numpy.bool_)):
            continue
        if kind is not tuple and id(each) in others:
            return False
        if kind in (tuple, list, dict):
            pending += [*each, *each.values()] if kind is dict else each
        elif numpy and kind is numpy.ndarray and each.base is None and not each.dtype.hasobject:
            room -= each.nbytes
        else:
            return False
    return room > 0


def repeat(reach: Reach, saved: str, parts: dict[str, str]) -> bool:
    """Makes a call's changes again, if that leaves its reach with those parts."""
    holders = _holders(reach)
    changes = pickle.loads(base64.b64decode(saved))
    if any(
        number >= len(holders) or (isinstance(holders[number], list) and type(key) is not int)
        for number, key, _ in changes
    ):
        return False
    undoing = _put(holders, changes)
    if not (are_all := reach.again().parts == parts):
        _put(holders, undoing)
    return are_all
