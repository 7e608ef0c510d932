"""A handle on an array of jobs."""

import sys
from typing import TYPE_CHECKING, Any

from ._pickling import Recipe
from ._script import host
from ._wire import Deadline, Seconds
from .errors import JobFailed
from .job import Job
from .runs import Run, Runs, find_runs
from .views import State, Status

if TYPE_CHECKING:
    import pandas

_BAR_WIDTH = 30
_REDRAW_S = 0.5


class Array(Job):
    """The job that ``Client.map`` returns. It starts one member for each item, and ends once they all have."""

    def _recipe(self) -> Recipe:
        return Array, super()._recipe()[1]

    def __len__(self) -> int:
        return self._line.status.items

    def __repr__(self) -> str:
        return f"<Array {self.id} {self._line.status.name!r} of {len(self):,}>"

    def wait(self, timeout: Seconds | None = None, *, progress: bool | None = None) -> Status:
        """Waits for a final state. Unless ``progress`` says otherwise, a terminal or a notebook gets a bar."""
        deadline = Deadline(timeout)
        if progress is None:
            progress = sys.stderr.isatty() or "ipykernel" in sys.modules
        if not progress or host.SETTING or self._line.status.state.final:
            return super().wait(timeout)
        try:
            while not self._line.status.state.final and not deadline.passed:
                status = self._final_status(Deadline(deadline.remaining(_REDRAW_S)))
                sys.stderr.write(f"\r{_bar(status)}")
                sys.stderr.flush()
        finally:
            sys.stderr.write("\n")
        return super().wait(0)

    def results(self, timeout: Seconds | None = None, *, check: bool = True, progress: bool | None = None) -> list[Any]:
        """Waits, and returns each item's result. Raises JobFailed if one has none, or without ``check``, gives None."""
        status = self.wait(timeout, progress=progress)
        if status.result is None or (check and status.state != State.SUCCEEDED):
            raise JobFailed(status)
        if "results" in status.result:
            return list(status.result["results"])
        found = {run.id: run.result for run in self.runs()}  # They were too large for the array to hold.
        return [found[source] if source else None for source in status.result["sources"]]

    def runs(self) -> Runs:
        """Returns the latest job of each item that has been started, in the items' order."""
        latest: dict[int | None, Run] = {}
        array: int | None = self.id
        while array:
            found = find_runs(self._transport, f"parent = {array}", {}, None)
            latest = {run.index: run for run in reversed(found)} | latest
            array = Status._parse(self._transport.call("GetJob", {"job": array})["job"]).retry_of
        return Runs(self._transport, sorted(latest.values(), key=lambda run: run.index or 0))

    def to_pandas(self, timeout: Seconds | None = None) -> "pandas.DataFrame":
        """Waits, and returns a row for each item, with its arguments, state, result and devices. Needs pandas."""
        self.wait(timeout)
        return self.runs().to_pandas()

    def retry_failed(self) -> "Array":
        """Waits, and returns an array that keeps the results so far and runs the other items again."""
        self.wait()
        status = Status._parse(self._line.call("RetryArray", {"requestId": host.new_id(16)})["job"])
        if status.state == State.REFUSED:
            raise JobFailed(status)
        return type(self)(self._transport, status)


def _bar(status: Status) -> str:
    if not (members := status.members):
        return f"waiting for {status.waiting_for or 'other jobs'}"
    done = members.succeeded + members.failed
    failed = f", {members.failed:,} failed" if members.failed else ""
    return f"[{'#' * (_BAR_WIDTH * done // status.items):{_BAR_WIDTH}}] {done:,} of {status.items:,}{failed}"
