"""Notes what JSON loses of a saved value, so that its file is plain JSON and the value still comes back as it was.

A form is None for a value that JSON holds as it is. Otherwise it is a list of the type's name and what that needs.
The forms of a container's items are in runs of ``[form, count]``, and the last run has all the rest.
"""

import array
import base64
import json
import zlib
from collections.abc import Iterable, Iterator
from itertools import chain, groupby, repeat
from typing import Any

from ._script.edition import refuse

# As MaxFormBytes in internal/script/record.
_MAX_BYTES = 2000
_PLAIN = (str, int, float, type(None))
# The form of a key that is a number, a bool or None.
_KEY = ["key"]


def check_keys(value: Any) -> None:
    """Refuses a dict that JSON would hold only a part of."""
    if isinstance(value, dict):
        has_others = not all(isinstance(key, str) for key in value)
        if has_others and len(json.loads(json.dumps(dict.fromkeys(value)))) < len(value):
            raise ValueError("two keys of a dict would be saved as the same text; make them all strings")
        value = list(value.values())
    if isinstance(value, list | tuple):
        for each in value:
            if not isinstance(each, _PLAIN):
                check_keys(each)


def check_bare(value: Any) -> None:
    """Refuses what has more to it than its numbers, such as a mask, an index or a unit."""
    kind = type(value)
    if kind.__module__.partition(".")[0] != "numpy" or hasattr(value, "mask"):
        ways = (
            "its filled() and its mask" if hasattr(value, "filled") else "plain arrays, or a file that it has written"
        )
        raise TypeError(f"only the numbers of a {kind.__name__} would be saved; save {ways}")


def _runs(forms: Iterable[Any]) -> list[list[Any]]:
    runs = [[form, sum(1 for _ in alike)] for form, alike in groupby(forms)]
    last = runs.pop()[0] if runs else None
    return [*runs, [last, 0]] if runs or last else []


def _each(runs: list[list[Any]]) -> Iterator[Any]:
    return chain(*(repeat(form, count) for form, count in runs), repeat(runs[-1][0] if runs else None))


def _form(value: Any) -> Any:
    if isinstance(value, _PLAIN):
        return None
    if isinstance(value, dict):
        keys, items = _runs(None if isinstance(key, str) else _KEY for key in value), _runs(map(_form, value.values()))
        return ["dict", keys, items] if keys or items else None
    if isinstance(value, list | tuple):
        items = _runs(map(_form, value))
        return ["tuple", items] if isinstance(value, tuple) else ["list", items] if items else None
    if isinstance(value, array.array):
        return ["typed", value.typecode]
    if isinstance(value, memoryview):
        refuse(TypeError("only the numbers of a memoryview would be saved; save it by itself"), since=1)
        return None
    check_bare(value)
    if value.dtype.kind not in "biufU":
        refuse(
            TypeError(f"values of the type {value.dtype} would be saved as others; save their array by itself"), since=1
        )
        return None
    if not hasattr(value, "__len__"):  # NumPy's number equals Python's.
        return None
    return ["array", "U" if value.dtype.kind == "U" else value.dtype.str, -1 if value.size else value.shape]


def form_of(value: Any) -> str:
    """Is empty if JSON loses nothing. It is for a value that ``encode_json`` has taken."""
    check_keys(value)
    if (form := _form(value)) is None:
        return ""
    text = base64.b64encode(zlib.compress(json.dumps(form).encode(), 9)).decode()
    if len(text) > _MAX_BYTES:
        problem = "this value mixes too many tuples, arrays or keys that are not text with other things"
        refuse(
            ValueError(f"{problem}, so they would be saved as lists and text; convert them, or save its pickle"),
            since=1,
        )
        return ""
    return text


def _restore(value: Any, form: Any) -> Any:
    match form:
        case ["key"]:
            return json.loads(value)
        case ["dict", keys, items]:
            return dict(
                zip(map(_restore, value, _each(keys)), map(_restore, value.values(), _each(items)), strict=True)
            )
        case ["list", items]:
            return list(map(_restore, value, _each(items)))
        case ["tuple", items]:
            return tuple(map(_restore, value, _each(items)))
        case ["typed", code]:
            return array.array(code, value)
        case ["array", kind, shape]:
            import numpy as np

            return np.array(value, kind) if shape == -1 else np.empty(shape, kind)
    return value


def restored(value: Any, form: str) -> Any:
    return _restore(value, json.loads(zlib.decompress(base64.b64decode(form)))) if form else value
