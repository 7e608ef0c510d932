"""The way to one part of a job and back, which connections and sessions share."""

import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import Protocol, TypeVar

from ._fork import PerProcess
from ._listener import Inbox, Listener
from ._sender import Place, Sender
from ._transport import Transport
from ._wire import Deadline, Json, enum_name
from .errors import ApiError, JobEnded, Unavailable
from .records import LogReader
from .views import Status

T = TypeVar("T")
Source = tuple[str, int, int]
"""The address that a reply went to, and the job and part that gave it. Those of one source come in order."""
Keep = Callable[[Json, int], None]
"""Stores a reply of an epoch. After KeyboardInterrupt it may be given the last one again."""

# A receiver that hears nothing looks for the job's end, and in its log, ever more rarely.
_FIRST_LOOK_S, _LAST_LOOK_S = 0.25, 2.0
# Threads take turns of this length to read. One that waits for its turn sees this often if it still needs one.
_TURN_S, _RECHECK_S = 0.05, 0.005
# A stream may take this long to say that an ended job has no more replies.
_END_S = 1.5
# A stream costs a thread and a socket, and a process may have thousands of sessions whose results it has yet to read.
_MAX_IDLE_LISTENERS, _IDLE_S = 16, 0.2
_dispensable: weakref.WeakValueDictionary[int, Listener] = weakref.WeakValueDictionary()


class _Looks:
    """Says when to look in the log."""

    def __init__(self) -> None:
        self._silence_s, self.due_at = _FIRST_LOOK_S, 0.0

    def soon(self) -> None:
        self._silence_s, self.due_at = _FIRST_LOOK_S, time.monotonic() + _FIRST_LOOK_S

    def later(self) -> None:
        self._silence_s = min(2 * self._silence_s, _LAST_LOOK_S)
        self.due_at = time.monotonic() + self._silence_s

    @property
    def due(self) -> bool:
        return time.monotonic() >= self.due_at


class Refusable(Protocol):
    """What a wait for replies may turn out to be in vain for."""

    def check(self, deadline: Deadline) -> None:
        """Raises ApiError if no reply will come."""


class Posted:
    """Messages that are saved. Their job may still reject them, which only its log tells.

    A rejection names only an address and a tag. One that is made on arrival is told from others' by its epoch.
    """

    def __init__(self, transport: Transport, job: int, address: str, tag: int, place: Place, sender: Sender) -> None:
        self._log = LogReader(transport, job, ["rejection"])
        self._log.through_epoch = max(place.epochs.start - 1, 0)
        self._looks = _Looks()
        self._looks.soon()
        self._job, self._tag, self.address = job, tag, address
        self.epochs, self._shared_through = place
        self._sender = sender

    def check(self, deadline: Deadline) -> None:
        """Raises ApiError if one was rejected. That the job has ended is for JobEnded to say."""
        if not self._looks.due:
            return
        for block in self._log.blocks(deadline=deadline):
            for rejection in (record["rejection"] for record in block["records"]):
                reason = enum_name(rejection.get("reason"), "REASON_")
                named = rejection.get("kind"), rejection.get("sender"), int(rejection.get("tag", 0))
                if named == ("MESSAGE_KIND_CLIENT", self.address, self._tag) and reason != "job_ended":
                    self._blame(reason, int(block["epoch"]))
        self._looks.later()

    def _blame(self, reason: str | None, epoch: int) -> None:
        if reason in _ON_ARRIVAL and epoch not in self.epochs:
            return
        code, why = _ON_ARRIVAL.get(reason, ("failed_precondition", "its records say more"))
        if epoch <= self._shared_through if reason in _ON_ARRIVAL else self._sender.mixed:
            which = f"this message or another of the connection with tag {self._tag}"
            raise ApiError(code, f"job {self._job} rejected {which} as {reason}; see its records before you send again")
        raise ApiError(code, f"job {self._job} rejected the message as {reason}; {why}")


_ON_ARRIVAL: dict[str | None, tuple[str, str]] = {
    "malformed": ("invalid_argument", "values may be nested 200 deep, and whole numbers have 64 bits"),
    "mailbox_full": ("resource_exhausted", "send it again once the job has taken those that wait"),
}


class Channel(PerProcess):
    """Sends to one part, and hands over each reply that its messages get, once and in its source's order.

    Unless ``only_own`` says so, it also hands over what the part has replied to others. Only the job's log has that.

    KeyboardInterrupt can come at any line, so a reply is first stored, and only then counted as taken.
    """

    def __init__(
        self,
        transport: Transport,
        job: int,
        part: int,
        status: Callable[[Deadline], Status],
        recovery: int,
        *,
        since_epoch: int = 0,
        hear: Sequence[int] = (),
        only_own: Callable[[], bool],
        may_rest: bool = False,
    ) -> None:
        """One that ``may_rest`` can lose its stream while it is not in use."""
        self._transport, self._job, self._part = transport, job, part
        self._status, self._may_rest = status, may_rest
        self._only_own, self._hear = only_own, hear
        self._sender = Sender(transport, job, since_epoch)
        self._log = LogReader(transport, job, ["sent"])
        self._log.through_epoch = max(since_epoch - 1, 0)
        self._last_numbers: dict[Source, int] = {}
        self.recovery = recovery
        self.last_epoch = 0
        """That of the latest reply which has been handed over."""
        self._looks = _Looks()
        super().__init__()

    def _enter_process(self) -> None:
        self._reading = threading.RLock()
        self._opening = threading.Lock()
        self._inbox = Inbox()
        self._listener: Listener | None = None
        self._sessions: set[str] = set()
        self._after_epoch = 0

    def close(self) -> None:
        """Stops listening, until the next message is sent or a reply is awaited."""
        if listener := self._listener:
            listener.close()

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # At exit the modules' names may be gone, and the process's end closes the stream.
        if not is_finalizing():
            self.close()

    def listen(self) -> str:
        """Makes sure that the replies to the next message will come, and returns their address."""
        if self._listener is None:
            self._sender.seen_epoch = self._sender.earliest_epoch()
            self._after_epoch = max(self._sender.seen_epoch - 1, 0)
        try:
            return self._open_listener().address()
        finally:
            self.check_history()  # After a recovery, that is why the job is not found.

    def _open_listener(self) -> Listener:
        with self._opening:
            listener, session = self._listener, self._sender.session
            if listener is None or listener.stopped or listener.session != session:
                self.close()
                self._sessions.add(session)
                request = {
                    "session": session,
                    "otherSessions": list(self._sessions - {session}),
                    "jobs": self._hear,
                    "written": [self._job],
                    "afterEpoch": self._after_epoch,
                }
                cursor = listener.cursor if listener else ""
                self._listener = listener = Listener(self._transport, request, cursor, self._inbox)
                if self._may_rest:
                    _rest_others(listener)
            listener.used_at = time.monotonic()
            return listener

    def send(self, values: Iterable[object], key: int, tag: int, series: int = 0) -> Posted:
        """Saves messages that want replies. Rejections are not mistaken for those of another ``series``."""
        self.check_history()
        addresses: list[str] = []
        sender = self._sender
        place = sender.send(values, self._part, key, tag, True, series, lambda: addresses.append(self.listen()))
        self._looks.soon()
        return Posted(self._transport, self._job, addresses[0], tag, place, sender)

    def tell(self, value: object, key: int, tag: int = 0) -> None:
        """Saves a message that wants no reply of its own."""
        self.check_history()
        self._sender.send([value], self._part, key, tag, want_reply=False)
        self._looks.soon()

    def has_read(self, epoch: int) -> bool:
        """Says whether every reply through an epoch has been handed over."""
        return self._log.through_epoch >= epoch

    def change_address(self) -> None:
        """Has the replies to later messages sent to a new address."""
        self._sender = self._sender.successor()

    def wait(self, find: Callable[[], T | None], keep: Keep, deadline: Deadline, posted: Refusable | None) -> T | None:
        """Gives replies to ``keep`` until ``find`` returns something, or the deadline has passed.

        One thread at a time is in ``keep``. It raises JobEnded once the job and those named have no more replies.
        """
        last_turn = False
        while not (found := find()) and not last_turn:
            try:
                if self._reading.acquire(timeout=_RECHECK_S) and not (found := find()):
                    ended = self._advance(keep, deadline)
                    if (found := find()) is None and ended:
                        self.close()
                        raise JobEnded(ended)
                    if found is None and posted:
                        posted.check(deadline)
            except TimeoutError:
                break
            finally:
                try:  # noqa: SIM105 - KeyboardInterrupt can come inside suppress.
                    self._reading.release()
                except RuntimeError:  # It was not acquired.
                    pass
            if found:
                break
            last_turn = deadline.passed
        return found

    def _advance(self, keep: Keep, deadline: Deadline) -> Status | None:
        """Reads for one turn. Returns the job's status if it has ended, and every reply has been handed over."""
        self.check_history()
        if (listener := self._listener) and not self._inbox.untaken:
            self._open_listener()
            if listener.failure:
                raise listener.failure
        if not self._inbox.untaken:
            self._inbox.bell.wait(deadline.remaining(min(self._looks.due_at - time.monotonic(), _TURN_S)))
        self._take(keep)
        return self._look(keep, deadline) if self._looks.due else None

    def _take(self, keep: Keep) -> None:
        untaken = self._inbox.untaken
        for _ in range(len(untaken)):
            self._accept(keep, untaken[0], int(untaken[0]["epoch"]))
            untaken.popleft()
            self._looks.soon()

    def _look(self, keep: Keep, deadline: Deadline) -> Status | None:
        status = self._status(deadline)
        self.check_history()
        if not self._only_own():
            self._read_log(keep, self._log.blocks(deadline=deadline))
        end_epoch = self._last_end(status, deadline)
        if end_epoch is not None and self._await_stream(keep, end_epoch) and self._await_log(keep, end_epoch):
            return status
        self._looks.later()
        return None

    def _last_end(self, own: Status, deadline: Deadline) -> int | None:
        """The epoch by which the job and all those that it names have ended, if they have."""
        named = (self._transport.call("GetJob", {"job": job}, deadline=deadline)["job"] for job in self._hear)
        end_epoch = 0
        for status in chain([own], map(Status._parse, named)):
            if not status.state.final:
                return None
            end_epoch = max(end_epoch, status.end_epoch)
        if own.links or self._hear:  # A service outlives its callers.
            cluster = self._transport.call("GetCluster", {}, deadline=deadline)
            return max(end_epoch, int(cluster.get("verifiedEpoch", 0)))
        return end_epoch

    def _await_stream(self, keep: Keep, through_epoch: int) -> bool:
        patience = Deadline(_END_S)
        while self._listener and not patience.passed:
            reached = self._open_listener().through_epoch >= through_epoch
            self._take(keep)
            if reached:
                return True
            self._inbox.bell.wait(_TURN_S)
        return not self._listener

    def _await_log(self, keep: Keep, through_epoch: int) -> bool:
        """Reads through an epoch, unless it takes long to be verified. The caller has a deadline to watch."""
        try:
            if not self._only_own():
                self._read_log(keep, self._log.blocks(through_epoch, deadline=Deadline(0), takes_s=0))
        except (TimeoutError, Unavailable):  # The next look finds out whether the cluster is down.
            return False
        return True

    def _read_log(self, keep: Keep, blocks: Iterable[Json]) -> None:
        for block in blocks:
            for reply in (record["sent"] for record in block["records"]):
                if reply.get("address") and block.get("part", 0) == self._part:
                    self._accept(keep, reply | {"job": self._job, "part": self._part}, int(block["epoch"]))

    def _accept(self, keep: Keep, reply: Json, epoch: int) -> None:
        self.check_history()
        source, number = source_of(reply), int(reply["number"])
        if number <= self._last_numbers.get(source, 0):
            return
        self._sender.seen_epoch = max(self._sender.seen_epoch, epoch)
        self.last_epoch = max(self.last_epoch, epoch)
        keep(reply, epoch)
        self._last_numbers[source] = number
        if epoch - 1 > self._log.through_epoch and self._only_own():
            self._log.through_epoch = epoch - 1  # A forked child goes on from there.

    def check_history(self) -> None:
        """After a recovery, the job may give the numbers of replies that were lost to new ones."""
        self._transport.check_history(self.recovery, f"connect or attach to job {self._job} again")


def source_of(reply: Json) -> Source:
    return reply["address"], int(reply["job"]), reply.get("part", 0)


def _rest_others(newest: Listener) -> None:
    """Closes the streams that have been idle for longest, if there are too many. They keep their cursors."""
    listeners = [each for reference in _dispensable.valuerefs() if (each := reference()) and not each.stopped]
    for listener in sorted(listeners, key=lambda each: each.used_at)[:-_MAX_IDLE_LISTENERS]:
        if time.monotonic() - listener.used_at > _IDLE_S:
            listener.close()
    _dispensable[id(newest)] = newest
