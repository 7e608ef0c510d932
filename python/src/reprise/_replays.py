"""The calls of a job that replay it."""

import base64
import json
import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from ._line import JobLine
from ._script.host import new_id
from ._shapes import fill
from ._text import read_program
from ._transport import Transport
from ._wire import Json, encode_json
from .errors import RepriseError
from .outputs import check_new, drafted
from .past import Comparison, Explanation, Inspection, RecordedCommand, Rerun, Script

# A replay may queue behind others before it reports any progress.
REPLAY_QUEUE_S = 60.0


def result_of(transport: Transport | JobLine, method: str, request: Json, field: str) -> Json:
    """Reads a stream of progress that ends with a result."""
    result: Json | None = None
    for response in transport.stream(method, lambda: request, REPLAY_QUEUE_S, resumes=False):
        result = response.get(field)
    if result is None:
        raise RepriseError(f"{method} ended without a result; try it again")
    return result


def rerun_of(rerun: Json) -> Rerun:
    for emitted in rerun.get("telemetry", ()):
        if "float" in emitted:
            emitted["value"] = {"json": json.dumps(float(emitted["float"]))}
    return fill(Rerun, rerun)


class Replays:
    """The part of :class:`Job` that asks about its past."""

    _line: JobLine
    id: int

    def commands(self) -> Iterator[RecordedCommand]:
        """Yields every command so far with its full outcome and the device's settings, emitted or not."""
        yielded: Counter[int] = Counter()
        seen: Counter[int] = Counter()

        def request() -> Json:
            seen.clear()  # After a failover the list starts again.
            return {"job": self.id}

        for response in self._line.stream("ListCommands", request, REPLAY_QUEUE_S, resumes=False):
            for command in (fill(RecordedCommand, each) for each in response.get("commands", ())):
                seen[command.part] += 1
                if seen[command.part] > yielded[command.part]:
                    yielded[command.part] += 1
                    yield command

    def script(self) -> Script:
        """Returns the source, arguments and incarnations of the job's Python script."""
        return fill(Script, result_of(self._line, "GetScript", {"job": self.id}, "script"))

    def _rerun(
        self, path: str | os.PathLike[str] | None, args: Mapping[str, object] | None, source: str | None
    ) -> Rerun:
        return rerun_of(result_of(self._line, "Rerun", self._rerun_request(path, args, source), "rerun"))

    def _continue(
        self,
        path: str | os.PathLike[str] | None,
        args: Mapping[str, object] | None,
        source: str | None,
        request_id: str | None,
    ) -> Json:
        request = {"requestId": request_id or new_id(16), "rerun": self._rerun_request(path, args, source)}
        job: Json = result_of(self._line, "Continue", request, "continuation")["job"]
        return job

    def _rerun_request(
        self, path: str | os.PathLike[str] | None, args: Mapping[str, object] | None, source: str | None
    ) -> Json:
        filename, source = read_program(path, source)
        args_json = "" if args is None else encode_json(dict(args))
        return {"job": self.id, "filename": filename, "source": source, "argsJson": args_json}

    def why(
        self,
        what: str = "",
        *,
        name: str = "",
        epoch: int = 0,
        index: int | None = None,
        part: int | None = None,
        process: int | None = None,
        tag: int | None = None,
        reservation: int | None = None,
    ) -> Explanation:
        """Follows the job's end, or the last record that matches, back to the input that caused it."""
        place = {"job": self.id, "epoch": epoch, "index": index, "part": part, "process": process}
        request = place | {"what": what, "name": name, "tag": tag, "reservation": reservation}
        return fill(Explanation, result_of(self._line, "Why", request, "explanation"))

    def inspect(
        self,
        epoch: int = 0,
        *,
        index: int | None = None,
        part: int | None = None,
        process: int | None = None,
        from_process: int = 0,
        limit: int = 0,
    ) -> Inspection:
        """Shows the processes, variables and mailboxes at the end of an epoch, or by default at the job's end."""
        place = {"job": self.id, "epoch": epoch, "index": index, "part": part, "process": process}
        request = place | {"fromProcess": from_process, "limit": limit}
        return fill(Inspection, result_of(self._line, "Inspect", request, "inspection"))

    def diff(self, other: "Replays | int", *, kinds: Sequence[str] = (), limit: int = 0) -> Comparison:
        """Finds where this job and another first did something different."""
        other_id = other.id if isinstance(other, Replays) else other
        request = {"job": self.id, "otherJob": other_id, "kinds": list(kinds), "limit": limit}
        try:
            comparison = result_of(self._line, "Diff", request, "comparison")
        finally:
            if isinstance(other, Replays):
                other._line.confirm()
        return fill(Comparison, comparison)

    # overwrite saves removing the old file. Off, so that a mistyped name destroys nothing: set it to refresh a file
    # on purpose. Gain not measured, and no journal entry covers it.
    def export(self, path: str | os.PathLike[str], *, overwrite: bool = False) -> Path:
        """Writes the job's signed evidence or, to a file named ``*.parquet``, its telemetry. No half file is left."""
        target = Path(path)
        if target.suffix.lower() == ".jsonl":
            raise ValueError("telemetry is exported from Python as *.parquet; Job.telemetry() returns it as a table")
        check_new(target, overwrite)
        method = "ExportTelemetry" if target.suffix.lower() == ".parquet" else "ExportJob"
        with drafted(target) as file:
            for piece in self._line.stream(method, lambda: {"job": self.id}, REPLAY_QUEUE_S, resumes=False):
                file.seek(int(piece.get("offset", 0)))  # After a failover the offsets start again.
                file.write(base64.b64decode(piece.get("data", "")))
            file.truncate()
        return target
