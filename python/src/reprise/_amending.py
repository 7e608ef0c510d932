"""Changes a job's tags, or whom it is shared with."""

from collections.abc import Callable, Iterable, Mapping

from ._wire import Json
from .errors import Unavailable

Tags = Mapping[str, object] | Iterable[str]
"""Values are kept as text. A bare name has the value ""."""

UNARCHIVED = (
    "the change is in force, but is not confirmed: it has not reached the archive, "
    "so a recovery or a restore would undo it; repeat it once the archive is back"
)


def texts_of(tags: Tags) -> dict[str, str]:
    """Leaves out those whose value is None."""
    return {name: str(value) for name, value in named_tags(tags).items() if value is not None}


def named_tags(tags: Tags) -> dict[str, object]:
    return dict(tags) if isinstance(tags, Mapping) else dict.fromkeys([tags] if isinstance(tags, str) else tags, "")


def tagging(tags: Tags, more: Mapping[str, object]) -> Json:
    """Returns the change that sets tags, and removes those whose value is None."""
    given = named_tags(tags) | dict(more)
    return {"tags": texts_of(given), "removeTags": [name for name, value in given.items() if value is None]}


def amend(call: Callable[[Json], Json], change: Json, revision: int = 0) -> Json:
    """Calls AmendJob until it has named the job's present revision, and returns that response."""
    while (response := call(change | {"revision": revision})).get("stale"):
        revision = int(response["job"].get("revision", 0))
    if response.get("unarchived") and (change.get("unshare") or change.get("readableBy") or change.get("hold")):
        raise Unavailable("unavailable", UNARCHIVED)
    return response
