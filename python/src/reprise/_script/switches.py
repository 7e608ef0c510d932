"""An item's ``False`` reaches a script as ``--no-NAME``. A parser that has only ``--NAME`` takes that too.

No other word is touched, so a script reads what its user typed as under plain Python.
"""

from collections.abc import Callable
from typing import Any

from . import host
from .hooks import when_imported, wrap

_OFF: list[str] = host.SETTING.get("off") or []


def _is_off(parser: Any, found: object, word: str) -> bool:
    """Says whether the word names a switch that is off. Stops the script if it names an option that stays on."""
    name = "--" + word.removeprefix("--no-")
    if word not in _OFF or not (action := parser._option_string_actions.get(name)):
        return False
    value = getattr(found, action.dest, None)
    if action.nargs == 0:
        is_on = bool(value) if action.const is None else value == action.const
    else:
        is_on = value is not False
    if is_on:
        parser.error(f"{word} cannot turn {name} off; declare {name} with action=argparse.BooleanOptionalAction")
    return True


def _parse(original: Callable[..., Any], parser: Any, *args: Any, **keywords: Any) -> Any:
    found, rest = original(parser, *args, **keywords)
    return found, [word for word in rest if not _is_off(parser, found, word)]


def _abbreviated(original: Callable[..., Any], parser: Any, word: str) -> Any:
    return [] if word in _OFF else original(parser, word)


def _change(module: Any) -> None:
    wrap(module.ArgumentParser, "parse_known_args", _parse)
    wrap(module.ArgumentParser, "parse_known_intermixed_args", _parse)
    wrap(module.ArgumentParser, "_get_option_tuples", _abbreviated)


def install() -> None:
    if _OFF:
        when_imported("argparse", _change)
