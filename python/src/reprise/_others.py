"""The logged replies of all whom a connection hears, besides the part that it writes to."""

from collections.abc import Iterator, Sequence

from ._transport import Transport
from ._wire import Deadline, Json
from .records import DERIVING_S


class OtherReplies:
    """Keeps one place in the logs of some jobs and of their services. The cluster decides which of those are heard."""

    def __init__(self, transport: Transport, jobs: Sequence[int], after_epoch: int) -> None:
        self._transport, self._jobs = transport, jobs
        self.sessions: set[str] = set()
        self.through_epoch = after_epoch
        """Everything up to and including this epoch has been read."""

    def blocks(
        self, through_epoch: int = 0, *, deadline: Deadline | None = None, takes_s: float = DERIVING_S
    ) -> Iterator[Json]:
        """Yields each reply as a block of a log, on to an epoch or the latest verified one. It may repeat some."""
        sessions = self.sessions.copy()

        def request() -> Json:
            jobs = [{"id": job, "afterEpoch": self.through_epoch} for job in self._jobs]
            return {"sessions": list(sessions), "jobs": jobs, "throughEpoch": through_epoch}

        if not sessions or 0 < through_epoch <= self.through_epoch:
            return
        for response in self._transport.stream("ReadReplies", request, takes_s, deadline=deadline):
            for reply in response.get("replies", ()):
                yield reply | {"records": [{"sent": reply | {"address": response["address"]}}]}
            if sessions == self.sessions:  # Another thread may have begun one, which this read does not cover.
                self.through_epoch = max(self.through_epoch, int(response.get("throughEpoch", 0)))
            yield {"job": 0, "records": []}  # A reader in a hurry can stop here.
