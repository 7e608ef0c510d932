"""Leaves the files as a recorded step did, without running it. Whatever is in doubt runs it again."""

import os
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

from .._wire import Json
from . import host, names
from .effects import STORE, UNKNOWN, changes_in, doubtful, is_own, path_of, tag_of
from .folders import FOLDER, GONE, HASH_LENGTH, OTHER, folders, version_of
from .strands import MAIN

# A time in seconds, as a float, still tells two apart that differ by so much.
_TIME_STEP_NS = 1000
_IN_PLACE = bool(names.SETTING.get("in_place"))
# The copy has only stand-ins for these, and the resume stops if one is touched.
_LOST = {names.decoded(path) for root in names.SETTING.get("roots", ()) for path in root["lost"]}


class _Action(NamedTuple):
    change: Json
    source: int | str | None
    """Numbers the content among that kept with the result, or is a path in the cache, or empty for the user's file."""
    cut: int | None = None
    """The size to which the file is first cut back."""


Plan = list[_Action]


def _numbered(answer: Json) -> list[Json]:
    """An earlier release noted a large version that was replaced before anything had looked at it."""
    changes = changes_in(answer)
    for n, change in enumerate(each for each in changes if each.get("kept")):
        change["number"] = n
    return [
        each
        for each in changes
        if "id" not in each or not host.ask("order", None, (f"{MAIN}/file:{each['id']}", 0)).answer
    ]


def _adds(change: Json) -> bool:
    return "lines" in change or change["start"] is not None


def _has_content(change: Json) -> bool:
    return "lines" in change or stat.S_ISREG(change["mode"])


def _after(change: Json) -> str:
    return str(change.get("link") or change.get("state", UNKNOWN))


def _has(path: str, start: int, change: Json) -> bool:
    with suppress(OSError, KeyError):
        if (it := version_of(path)) and it.size >= (end := start + change["size"]) and change["state"] != UNKNOWN:
            return bool(folders.digest(path, start, end).hexdigest()[:HASH_LENGTH] == change["state"])
    return False


def _action(change: Json) -> _Action | None:
    """Is None unless the new content is at hand."""
    if change.get("doubt") or _after(change) == OTHER or path_of(change) in _LOST:
        return None
    if "number" in change or not _has_content(change):
        return _Action(change, change.get("number"))
    if STORE and _has(stored := f"{STORE}/{change.get('state')}", 0, change):
        return _Action(change, stored)
    root = names.root_of(path_of(change))
    return _Action(change, "") if root and root.original and "state" in change and _borrow(change, None) else None


def _borrow(change: Json, file: IO[bytes] | None) -> bool:
    """Only the host can reach the user's own folder."""
    stretch = {"start": change.get("start") or 0, "size": change["size"], "hash": change["state"]}
    return bool(
        host.tell("file", file, name="lend", body={"paths": names.encoded(path_of(change))} | stretch)["answer"]
    )


def _link_above(path: str) -> str | None:
    """Returns the first link on the way to a path. The step saw a folder there."""
    if os.path.realpath(folder := Path(path).parent) == str(folder):
        return None
    return next((str(each) for each in reversed(Path(path).parents) if each.is_symlink()), None)


def _is_apart(change: Json) -> bool:
    """Says that a change which may be another's would go into a copy of the very folder in which it was seen."""
    root = names.root_of(path_of(change))
    return bool(root and root.original and root.id == change.get("root"))


def _fits(change: Json, now: str) -> bool:
    """Earlier lines of a file may have other times in this start."""
    path = path_of(change)
    if "found" not in change:
        return now != FOLDER
    if _is_apart(change):
        return True
    if "root" in change and not change.get("named") and names.root_of(path) and not _IN_PLACE:
        return False
    return bool(now == change["found"] or (_adds(change) and folders.is_written(path)))


def _is_due_in_place(change: Json, now: str) -> bool:
    """Any other file is as the job or somebody else has left it since."""
    path = path_of(change)
    if _adds(change) and _has(path, change.get("start") or 0, change):
        return False
    if "found" not in change:
        return bool(change["name"]) and (now == GONE or folders.is_written(path))
    return bool(now == change["found"] or (_adds(change) and folders.is_written(path)))


def _needs_folder(change: Json, now: str) -> bool:
    return now == GONE or not _has_content(change) or bool(change.get("anew"))


def plan_skip(answer: Json) -> Plan | str:
    """Returns what gives the files a step's changes, or why only the step can."""
    if "files" not in answer and host.SETTING["built_on_files"] and names.ROOTS and not _IN_PLACE:
        return "an earlier release may have missed files that it wrote"
    plan, changes = Plan(), _numbered(answer)
    if not changes:
        return plan
    changed = set(map(path_of, changes))
    with folders.looked_at():
        for change in changes:
            now = folders.state(path := path_of(change)) if change["name"] else ""
            if "private" in change:
                return str(change["doubt"])
            if folders.is_blind and not _IN_PLACE:
                return "its folders have over 100,000 files"
            if _IN_PLACE and (folders.is_blind or not _is_due_in_place(change, now)):
                continue
            if change.get("doubt"):
                return str(change["doubt"])
            if not _has_content(change) and now == _after(change) != OTHER and now != change.get("found"):
                continue
            name = os.fsdecode(change["name"].encode("latin-1")).encode(errors="replace").decode()
            if not _fits(change, now) or ((link := _link_above(path)) and link not in changed):
                return f"{name} is not as it found it"
            if not (action := _action(change)):
                return f"what it wrote to {name} is not at hand"
            if path in folders.held and (change.get("anew") or not _has_content(change)):
                return f"{name} is open"
            if (folder := Path(path).parent).exists() and not os.access(folder, os.W_OK) and _needs_folder(change, now):
                return f"{name} lies in a read-only folder"
            plan.append(action)
    return plan


def plan_repeat(answer: Json, changes: list[Json]) -> Plan | None:
    """For a step that has run again, returns what makes its files those of the recorded result, unless nothing does."""
    recorded, again = ({path_of(each): each for each in some} for some in (_numbered(answer), changes))
    plan, agree = Plan(), True
    for private in (each for each in recorded.values() if "private" in each):  # The cache is gone.
        tags = set(private.get("tags", ()))
        paths = {tag[:4] for tag in tags}
        for change in (each for each in changes if not is_own(each)):
            if (tag := tag_of(change, private["private"]))[:4] in paths:
                agree = agree and (_adds(change) or (tag in tags and change["state"] != UNKNOWN))
                again.pop(path_of(change), None)
    with folders.looked_at():
        for path in sorted({*recorded, *again}):
            old, new = recorded.get(path), again.get(path)
            if old and new and _after(old) == _after(new) != UNKNOWN and (_adds(old) == _adds(new) or not new["start"]):
                continue
            if old and new and (action := _correction(old, new)):
                plan.append(action)
            elif old and new:
                agree = agree and _adds(old) and _adds(new)  # What does not repeat may be logged, as it may be printed.
            elif "stray" in answer and host.SETTING["isolated"] and (action := _exchange(old, new)):
                plan.append(action)
            elif it := old or new:
                is_there = it.get("company") and (it is new or (_after(it) == GONE) != os.path.lexists(path))
                is_others = "root" in it and not it.get("named")
                agree = agree and bool(_adds(it) or is_there or is_others or (it is new and "files" not in answer))
    # A rerun has no other use than to repeat the job, and names each output that differs.
    return plan if agree or host.SETTING["reruns"] else None


def _exchange(old: Json | None, new: Json | None) -> _Action | None:
    """Puts the recorded call's new files in place of this one's, if their names differ. A sandbox has nobody else's."""
    it = old or new
    if not it or it.get("found") != GONE or it.get("doubt") or it.get("company") or path_of(it) in folders.held:
        return None
    if old:
        return None if os.path.lexists(path_of(old)) else _action(old)
    return _Action(it | {"state": GONE, "link": "", "mode": 0, "start": None, "at": 0}, None)


def _correction(old: Json, new: Json) -> _Action | None:
    path, cut = path_of(old), 0 if new["found"] == GONE else new["start"]
    is_updated = path in folders.held and not folders.held[path].is_log
    if new["doubt"] or is_updated or not (_has_content(old) and _has_content(new)) or not (action := _action(old)):
        return None
    if _adds(old):
        return action._replace(cut=cut) if cut is not None else None
    return action if old.get("found", new["found"]) == new["found"] and path not in folders.held else None


def carry_out(plan: Plan, kept: list[bytes]) -> None:
    if not plan:
        return
    for change, *_ in plan:  # An earlier release recorded only what Python had named.
        if "found" not in change and (root := names.root_of(path := path_of(change))):
            root.note(names.CHANGES, path)
    with folders.looked_at():
        try:
            for change, *_ in reversed(plan):
                _clear(change)
            for action in plan:
                _put(action, kept)
            for change in (each.change for each in reversed(plan)):
                if _after(change) == FOLDER and stat.S_IMODE(change["mode"]):
                    Path(path_of(change)).chmod(stat.S_IMODE(change["mode"]))
            _date([each.change for each in plan])
        except OSError as error:  # The script would take it for the step's own.
            names.stop(f"a skipped step's files cannot be put back: {error}")
    with folders.looked_at(is_restored=True):
        for ran in False, True:
            some = (each.change for each in plan if _is_apart(each.change) and bool(each.change.get("ran")) == ran)
            if apart := [*map(path_of, some)]:
                doubtful.update({path: folders.versions.get(path) for path in apart})
                host.tell("file", name="restored", body={"paths": names.encoded(*apart), "ran": ran})


def _date(changes: list[Json]) -> None:
    """Gives the files the present time, in the order of their recorded ones. Those that had an older time get that."""
    made = {path_of(each): each for each in changes if each.get("at") and _after(each) != GONE}
    began = max(time.time_ns(), names.latest_time + _TIME_STEP_NS)
    times = {at: began + n * _TIME_STEP_NS for n, at in enumerate(sorted({each["at"] for each in made.values()}))}
    dates = {path: each["at"] if each.get("dated") else times[each["at"]] for path, each in made.items()}
    for path, each in made.items():  # A folder has the time of its last new entry.
        if (folder := str(Path(path).parent)) not in made and (each.get("found") == GONE or each.get("anew")):
            dates[folder] = max(dates.get(folder, 0), times[each["at"]])
    for path, at in dates.items():
        with suppress(PermissionError):  # Only its owner may.
            os.utime(path, ns=(at, at), follow_symlinks=False)
    names.latest_time = max(times.values(), default=names.latest_time)


def _clear(change: Json) -> None:
    """A file that stays may be open, or have other names. One that may be another's is never written through those."""
    path = Path(path_of(change))
    if not (it := version_of(str(path))) or _link_above(str(path)):
        return
    if stat.S_ISDIR(it.mode):
        with suppress(OSError):  # It holds a file that the step never saw.
            if _after(change) != FOLDER:
                path.rmdir()
    elif not (it.is_file and _has_content(change)) or change.get("anew"):
        path.unlink()
    elif _is_apart(change) and path.stat().st_nlink > 1:
        with (draft := path.with_name(f".reprise-job-{os.getpid()}")).open("wb") as file:
            file.writelines(folders.pieces(str(path), 0, it.size * _adds(change)))
        draft.replace(path)


def _put(action: _Action, kept: list[bytes]) -> None:
    change, source, cut = action
    if (after := _after(change)) == GONE:
        return
    if link := _link_above(path_of(change)):
        raise OSError(f"{link} is a link")
    (path := Path(path_of(change))).parent.mkdir(parents=True, exist_ok=True)
    if after == FOLDER:
        path.mkdir(exist_ok=True)
    elif source is None:
        path.symlink_to(names.decoded(after.removeprefix("link ")))
    else:
        with _writing(path, cut if _adds(change) else 0) as file:
            if isinstance(source, int):
                file.write(kept[source])
            elif source:
                file.writelines(folders.pieces(source, 0, change["size"]))
            elif not _borrow(change, file):
                raise OSError(f"{path} has changed meanwhile")
        if "mode" in change and path.stat().st_mode != change["mode"]:
            path.chmod(stat.S_IMODE(change["mode"]))


@contextmanager
def _writing(path: Path, cut: int | None) -> Iterator[IO[bytes]]:
    """Uses the script's own descriptor, if it has one, since closing another would drop its locks."""
    names.unshare(str(path), "empties" if cut == 0 else "updates")
    if path.exists() and not os.access(path, os.W_OK):
        path.chmod(0o600)
    held = folders.held.get(str(path))
    descriptor = held.descriptors[0] if held else os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    with open(descriptor, "wb", closefd=not held) as file:
        at = file.tell()
        file.seek(os.fstat(descriptor).st_size if cut is None else file.truncate(cut))
        yield file
        if held and not held.is_log:
            file.seek(at)
    for each in held.descriptors if held and held.is_log else ():
        os.lseek(each, 0, os.SEEK_END)
