"""The logs of those to whom a part may have passed an address."""

from collections.abc import Iterator
from contextlib import suppress

from ._transport import Transport
from ._wire import Deadline, Json
from .errors import NotFound
from .records import DERIVING_S, LogReader
from .views import Status

_JOB_SHIFT = 18
"""Where a cell's id has its job's."""


class _ServiceLog(LogReader):
    """It is empty to one who may not read it, until it is shared. Nor are that job's replies pushed to such a one."""

    def blocks(
        self,
        through_epoch: int = 0,
        follow: bool = False,
        deadline: Deadline | None = None,
        takes_s: float = DERIVING_S,
    ) -> Iterator[Json]:
        with suppress(NotFound):
            yield from super().blocks(through_epoch, follow, deadline, takes_s)


class OtherLogs:
    """Keeps a place in the job's log for its other parts, and in that of each service that it calls, or those do."""

    def __init__(self, transport: Transport, job: int, after_epoch: int) -> None:
        self._transport, self._job, self._after_epoch = transport, job, after_epoch
        self._logs: dict[int, LogReader] = {}

    def of(self, job: int) -> LogReader:
        if job not in self._logs:
            log = (LogReader if job == self._job else _ServiceLog)(self._transport, job, ["sent"])
            log.through_epoch = self._after_epoch
            self._logs[job] = log
        return self._logs[job]

    def note_calls(self, block: Json) -> None:
        """A service is older than its callers, which tells a call from an answer."""
        for record in block["records"]:
            if 0 < (job := int(record["sent"].get("cell", 0)) >> _JOB_SHIFT) < int(block["job"]):
                self.of(job)

    def each(self, status: Status) -> Iterator[LogReader]:
        """Yields callers before their services, and so also those that are found meanwhile."""
        if status.parts > 1 or status.links:
            self.of(self._job)
        job = max(self._logs, default=0)
        while job:
            yield self._logs[job]
            job = max((older for older in self._logs if older < job), default=0)
