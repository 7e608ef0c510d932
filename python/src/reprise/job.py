"""A handle on a job."""

import base64
import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from importlib.util import decode_source
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any

from ._amending import Tags, amend, tagging
from ._line import JobLine
from ._pickling import Portable, Recipe
from ._replays import REPLAY_QUEUE_S, Replays, result_of
from ._sender import Sender
from ._transport import Transport
from ._wire import Deadline, Json, Seconds
from .errors import JobFailed, RepriseError
from .evidence import Evidence
from .messages import Connection
from .outputs import Outputs
from .past import Rerun
from .records import DERIVING_S, LogReader, Record, records_of
from .views import Replay, State, Status

if TYPE_CHECKING:
    import pyarrow

# A wait is cut into polls of this length, which bounds how long a silent node goes unnoticed.
_POLL_S = 2.0


class Job(Replays, Portable):
    """A job in the cluster. It runs on without this object, and ``Client.job(id)`` finds it again."""

    def __init__(self, transport: Transport, status: Status, recovery: int | None = None) -> None:
        self._transport = transport
        self._line = JobLine(transport, status, transport.recovery if recovery is None else recovery)
        self._sender = Sender(transport, status.id)
        self.id = status.id

    def _recipe(self) -> Recipe:
        return Job, (self._transport, self._line.status, self._line.recovery)

    def __repr__(self) -> str:
        return f"<Job {self.id} {self._line.status.name!r}>"

    def _repr_html_(self) -> str:
        """Shows the last state that was read, if the cluster is slow to give a newer one."""
        with suppress(RepriseError, TimeoutError):
            self._status_by(Deadline(_POLL_S))
        return self._line.status._repr_html_()

    def status(self) -> Status:
        """Reads the job's present state."""
        return self._line.update("GetJob", {})

    def _status_by(self, deadline: Deadline) -> Status:
        return self._line.update("GetJob", {}, deadline=deadline)

    def wait(self, timeout: Seconds | None = None) -> Status:
        """Waits for a final state. A TimeoutError leaves the job running."""
        if not (status := self._final_status(Deadline(timeout))).state.final:
            waiting = f", and waits for {status.waiting_for}" if status.waiting_for else ""
            raise TimeoutError(f"job {self.id} is still {status.state}{waiting}")
        return status

    def _final_status(self, deadline: Deadline) -> Status:
        """Returns the latest one instead once the deadline has passed."""
        self._line.confirm(deadline)
        status = self._line.status
        while not status.state.final:
            wait_s = deadline.remaining(_POLL_S)
            status = self._line.update("GetJob", {"waitMs": round(wait_s * 1000)}, wait_s, deadline)
            if deadline.passed:
                break
        return status

    def result(self, timeout: Seconds | None = None) -> Any:
        """Waits, and returns what ``main`` returned. Raises JobFailed unless the job succeeded without a mismatch."""
        status = self.wait(timeout)
        if status.state != State.SUCCEEDED or status.mismatch is not None:
            raise JobFailed(status)
        return status.result

    def cancel(self) -> Status:
        """Stops the job. It reads ``cancelling`` until every part has stopped, and may yet succeed."""
        return self._line.update("Cancel", {})

    def finish(self) -> Status:
        """Lets the job drain, and then sends its processes ``finish``."""
        return self._line.update("Finish", {})

    # allow_repeats gives the job all its windows, and lets it book. Off, as it may then repeat commands: set it when
    # that does no harm. It has no gain to measure (journal/restore-keeps-the-calendar.md).
    def confirm(self, *, allow_repeats: bool = False) -> Status:
        """Lets the job go on after a recovery or restore, in the windows that cannot have been open meanwhile."""
        return self._line.update("ConfirmJob", {"allowRepeats": allow_repeats})

    def tag(self, tags: Tags = (), /, **more: object) -> Status:
        """Sets tags, however long ago the job ended. Their values are kept as text, and None removes one."""
        return self._amend(tagging(tags, more))

    # read_only keeps them from changing the job. Off, as sharing has always given control: set it for anyone who needs
    # only the results. It has no gain to measure (journal/amendments.md).
    def share(self, *names: str, read_only: bool = False) -> Status:
        """Lets researchers, or the members of a ``"project:NAME"``, read, message, cancel and tag the job."""
        return self._amend({"readableBy" if read_only else "sharedWith": names})

    def unshare(self, *names: str) -> Status:
        """Undoes ``share``. What they still have open ends within seconds."""
        return self._amend({"unshare": names})

    def hold(self) -> Status:
        """Keeps the job's log, replay and files when older history is deleted. Raises ApiError if it has expired."""
        return self._amend({"hold": True})

    def unhold(self) -> Status:
        """Undoes ``hold``. A job that ended before the cluster's horizon expires at once, and for good."""
        return self._amend({"hold": False})

    def _amend(self, change: Json) -> Status:
        return self._line._take(amend(partial(self._line.call, "AmendJob"), change, self._line.status.revision))

    def source(self) -> str:
        """Returns the job's Starlark program, or its Python script."""
        file = self._line.call("GetSource", {}, DERIVING_S)
        source = base64.b64decode(file.get("source", ""))
        return decode_source(source) if file.get("filename", "").endswith((".py", ".ipynb")) else source.decode()

    def send(self, value: object, *, part: int = 0, key: int = 0, tag: int = 0) -> None:
        """Sends a message that wants no reply, and returns once it is saved."""
        self._line.confirm()
        self._sender.send([value], part, key, tag, want_reply=False)

    def connect(self, part: int = 0, *, hear: "Iterable[Job | int]" = ()) -> Connection:
        """Opens a two-way connection to one part.

        It gets the replies of this job, of those in ``hear``, and of the services that any of them has called.
        """
        named = tuple(job.id if isinstance(job, Job) else job for job in hear)
        self.status()  # It raises if a recovery has taken the job back.
        # Nothing sent from now on is answered earlier, so an old job's log need not be read.
        since = int(self._transport.call("GetCluster", {}).get("verifiedEpoch", 0))
        connection = Connection(self._transport, self.id, part, self._status_by, since, self._line.confirm(), named)
        connection._channel.listen()
        return connection

    # follow shows records as they come. Off, so that the loop ends by itself: set it to watch a running job. Gain not
    # measured, and no journal entry covers it.
    def records(self, *kinds: str, follow: bool = False) -> Iterator[Record]:
        """Yields the job's records so far, of these kinds or all. With ``follow``, goes on until it ends."""
        for block in LogReader(self._line, self.id, kinds).blocks(follow=follow):
            yield from records_of(block)

    def telemetry(self, *names: str) -> "pyarrow.Table":
        """Returns what the job has emitted so far, under these names or any. Needs pyarrow."""
        import pyarrow.parquet

        file, request = bytearray(), {"job": self.id, "names": names}
        for piece in self._line.stream("ExportTelemetry", lambda: request, DERIVING_S, resumes=False):
            # After a failover the offsets start again.
            file[int(piece.get("offset", 0)) :] = base64.b64decode(piece.get("data", ""))
        return pyarrow.parquet.ParquetFile(pyarrow.BufferReader(file)).read()

    def output(self, stream: str = "stdout") -> str:
        """Returns what the job's Python script has printed to ``stdout`` or ``stderr``, each line once."""
        logged = (record.fields for record in self.records("telemetry"))
        lines = (each["value"] for each in logged if each["name"] == "script.output")
        return "".join(line["text"] for line in lines if line["stream"] == stream)

    @property
    def outputs(self) -> Outputs:
        """What the job's Python script has saved so far, by name."""
        return Outputs(result_of(self._line, "GetScript", {"job": self.id}, "script").get("outputs", []), self._fetch)

    def _fetch(self, sha256: str, file: IO[bytes]) -> None:
        self._transport.download(self.id, sha256, file, self._line.confirm())

    def rerun(
        self,
        path: str | os.PathLike[str] | None = None,
        args: Mapping[str, object] | None = None,
        *,
        source: str | None = None,
    ) -> Rerun:
        """Runs another program against the job's recorded results, touching no device. ``args`` replace the job's.

        A Python script's job needs no other program. It is rerun here, as its :class:`Evidence` would be.
        """
        if not self.status().script:
            return self._rerun(path, args, source)
        with tempfile.TemporaryDirectory() as folder:
            evidence = Evidence(self.export(Path(folder, "job.evidence")), key=self._transport._config.cluster_key)
            return evidence.rerun(path, args, source=source)

    def replay(self) -> Replay:
        """Runs the job again from the journal, without devices, and compares it with the live run."""
        *_, verdict = {}, *self._line.stream("ReplayJob", lambda: {"job": self.id}, REPLAY_QUEUE_S, resumes=False)
        if not verdict.get("done"):
            raise RepriseError(f"the replay of job {self.id} ended without a verdict; try it again")
        return Replay._parse(verdict)

    def continue_with(
        self,
        path: str | os.PathLike[str] | None = None,
        args: Mapping[str, object] | None = None,
        *,
        source: str | None = None,
        request_id: str | None = None,
    ) -> "Job":
        """Starts a new job that borrows this one's outcomes as far as they match, and then books real time.

        Each process gets only its own, so a task that changes hands is measured again.
        """
        status = Status._parse(self._continue(path, args, source, request_id))
        if status.state == State.REFUSED:
            raise JobFailed(status)
        return Job(self._transport, status)
