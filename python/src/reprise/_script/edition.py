"""Keeps the client as it was for a job that began with an earlier one. See Edition in internal/script/record.

A script goes on from its record only if it is refused, shown and sent just what it was at first.
"""

from collections.abc import Callable
from dataclasses import InitVar
from typing import TypeVar

from .setting import SETTING

T = TypeVar("T", bound=type)


def is_before(edition: int) -> bool:
    """Edition 1 came with semantics 6, and 2 with semantics 7. Outside a script's job, the latest holds."""
    return bool(SETTING.get("edition", edition) < edition)


def refuse(error: Exception, *, since: int) -> None:
    """Raises for something that earlier editions took. A job of one of those goes on, and its output tells."""
    if not is_before(since):
        raise error
    from . import host  # It needs the views, which need this.

    host.tell("remark", name=f"a job of this release would be refused at {host.line()}: {error.args[0]}")


def explain(option: str) -> None:
    """Is for an option that the job's edition lacks. Its error keeps that edition's words, so the output tells."""
    from . import host

    why = "this job began under an earlier release, or before `reprise cluster finalize` ended the upgrade"
    host.tell("remark", name=f"{option} is refused only because {why}; a job that begins after that can use it")


def adding(*names: str, since: int) -> Callable[[T], T]:
    """Goes below ``@dataclass``. In earlier editions, those fields keep their defaults and are never listed."""

    def without(kind: T) -> T:
        if is_before(since):
            kind.__annotations__.update(dict.fromkeys(names, InitVar))
        return kind

    return without
