"""Fills dataclasses from JSON, by their type hints."""

import dataclasses
import re
import types
from datetime import datetime, timedelta
from functools import cache
from typing import Any, TypeVar, get_args, get_origin, get_type_hints

from ._wire import Json, decode_payload, parse_duration

T = TypeVar("T")
_ENUM_PREFIX = re.compile(r"^(?:JOB_STATE|DOMAIN)_(?=[A-Z_]+$)")
_ENUM_FIELDS = frozenset({"state", "state_without", "domain"})


def fill(shape: type[T], source: Json) -> T:
    """Reads a message, whose keys may be in either case. A field of type Any is a payload."""
    values = {}
    untyped: type = shape
    for name, (key, hint) in _fields(untyped).items():
        value = source.get(key, source.get(name))
        if name in _ENUM_FIELDS and isinstance(value, str):
            value = _ENUM_PREFIX.sub("", value).lower()
        values[name] = _convert(hint, value)
    return shape(**values)


@cache
def _fields(shape: type) -> dict[str, tuple[str, Any]]:
    hints = get_type_hints(shape)
    return {name: (re.sub("_(.)", lambda after: after[1].upper(), name), hint) for name, hint in hints.items()}


def _convert(hint: Any, value: Any) -> Any:
    if hint is Any:
        return decode_payload(value)
    if isinstance(hint, types.UnionType):
        return _convert(get_args(hint)[0], value) if value else None
    if get_origin(hint) is list:
        return [_convert(get_args(hint)[0], element) for element in value or ()]
    if isinstance(hint, type) and dataclasses.is_dataclass(hint):
        return fill(hint, value or {})
    if hint is datetime:
        return datetime.fromisoformat(value)
    if hint is timedelta:
        return parse_duration(value)
    return hint() if value is None else hint(value)
