"""Keeps a handle to its own job. After a recovery or a restore, that job may be gone."""

from collections.abc import Callable, Iterator
from contextlib import suppress

from ._transport import Recovered, Transport
from ._wire import Deadline, Json
from .errors import ApiError, NotFound
from .views import Status


class JobLine:
    """Makes the calls about one job. Once a recovery has taken the job back, they raise ApiError."""

    def __init__(self, transport: Transport, status: Status, recovery: int) -> None:
        self._transport = transport
        self.status = status
        """The latest that was read."""
        self.recovery = recovery
        """The job is known to have outlived this one."""
        transport.recovery = transport.recovery or recovery

    def confirm(self, deadline: Deadline | None = None) -> int:
        """Looks for the job if there has been a recovery since it was last seen, and returns the latest."""
        while self.recovery != (latest := self._transport.recovery):
            try:
                self._take(self._transport.call("GetJob", {"job": self.status.id}, 0, None, deadline))
            except NotFound:
                raise self._lost() from None
            self.recovery = latest
        return self.recovery

    def update(self, method: str, request: Json, takes_s: float = 0, deadline: Deadline | None = None) -> Status:
        """Makes a call that answers with the job."""
        return self._take(self.call(method, request, takes_s, deadline))

    def call(self, method: str, request: Json, takes_s: float = 0, deadline: Deadline | None = None) -> Json:
        request = {"job": self.status.id} | request
        while True:
            with suppress(Recovered):
                return self._transport.call(method, request, takes_s, None, deadline, self.confirm(deadline))

    def stream(
        self,
        method: str,
        request: Callable[[], Json],
        takes_s: float,
        resumes: bool = True,
        deadline: Deadline | None = None,
    ) -> Iterator[Json]:
        """As ``Transport.stream``. One that has begun does not outlive a recovery, which may take back what it gave."""
        began = False
        while True:
            try:
                recovery = self.confirm(deadline)
                for response in self._transport.stream(method, request, takes_s, resumes, deadline, recovery):
                    began = True
                    yield response
                return
            except Recovered:
                if began:
                    raise

    def _take(self, response: Json) -> Status:
        status = Status._parse(response["job"])
        if _birth(status) != _birth(self.status):
            raise self._lost()
        self.status = status
        return status

    def _lost(self) -> ApiError:
        cause = (
            f"the cluster was recovered or restored, and has lost job {self.status.id}, whose id may now be another's"
        )
        return ApiError("data_loss", f"{cause}; submit it again")


def _birth(status: Status) -> tuple[object, ...]:
    return status.owner, status.submitted_at, status.program_hash
