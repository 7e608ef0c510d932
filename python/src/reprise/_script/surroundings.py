"""Tells whether a function, and the script's code that it uses, would read the same variables in two processes."""

import dis
import os
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from .fingerprints import fingerprint, is_own_module


def digest(function: Any) -> str:
    met: dict[int, Any] = {}
    pending: list[Any] = []

    def meet(value: Any) -> None:
        has_code = callable(value) or isinstance(value, property | cached_property | classmethod)
        for each in (value, type(value)) if has_code else (type(value),):
            if id(each) not in met:
                met[id(each)] = each
                pending.append(each)

    try:
        found = {fingerprint(function, meet=meet)}
        while pending:
            reader = pending.pop()
            found.add(fingerprint([reader, *_read_by(reader)], meet=meet))
    except Exception:  # Another thread may be changing a value. No other process will then agree.
        return os.urandom(16).hex()
    return fingerprint(found).hex()


def _read_by(reader: Any) -> Iterator[Any]:
    if isinstance(reader, MethodType):
        yield reader.__func__, reader.__self__
    elif isinstance(reader, property):
        yield reader.fget
    elif isinstance(reader, cached_property):
        yield reader.func
    elif not isinstance(reader, type):
        yield getattr(reader, "__wrapped__", None)
    elif is_own_module(reader.__module__):
        yield reader.__bases__
        yield from (each for each in vars(reader).items() if callable(each[1]) or not each[0].startswith("__"))
    if isinstance(reader, FunctionType) and is_own_module(reader.__globals__.get("__name__", "")):
        yield from _variables(reader)


def _variables(function: FunctionType) -> Iterator[Any]:
    steps = [each for each in _instructions(function.__code__) if isinstance(each.argval, str)]
    words = sorted({each.argval for each in steps})
    names = sorted({each.argval for each in steps if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")})
    values: list[Any] = [function.__defaults__, function.__kwdefaults__, *map(function.__globals__.get, names)]
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # It has no value yet.
            values.append(cell.cell_contents)
    modules = set()
    for value in values:  # It grows by what the function may take from the script's other modules.
        if isinstance(value, ModuleType) and value not in modules and is_own_module(value.__name__):
            modules.add(value)
            values.extend(map(vars(value).get, words))
    yield from values
    if {"environ", "getenv"} & set(words):
        yield sorted(each for each in os.environ.items() if each[0] in words)


def _instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _instructions(inner)
