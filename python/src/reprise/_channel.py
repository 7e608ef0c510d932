"""The way to one part of a job and back, which connections and sessions share."""

import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, takewhile
from typing import TypeVar

from ._fork import PerProcess
from ._listener import Listener, Pushes
from ._others import OtherReplies
from ._sender import Place, Sender
from ._transport import Transport
from ._wire import Deadline, Json, enum_name
from .errors import ApiError, JobEnded, Unavailable
from .records import LogReader
from .views import Status

T = TypeVar("T")
Source = tuple[int, int]
"""The job and part that gave a reply. Each numbers its own."""
Log = LogReader | OtherReplies
Keep = Callable[[Json, int], None]
"""Stores a reply of an epoch. After KeyboardInterrupt it may be given the last one again."""

# A lost push looks like a slow job, so a receiver that hears nothing looks in the log, ever more rarely.
_FIRST_LOOK_S, _LAST_LOOK_S = 0.25, 2.0
# Threads take turns of this length to read. One that waits for its turn sees this often if it still needs one.
_TURN_S, _RECHECK_S = 0.05, 0.005
# A stream costs a thread and a socket, and a process may have thousands of sessions whose results it has yet to read.
_MAX_IDLE_LISTENERS, _IDLE_S = 16, 0.2
_dispensable: weakref.WeakValueDictionary[int, Listener] = weakref.WeakValueDictionary()


class _Looks:
    """Says when to look in the log."""

    def __init__(self) -> None:
        self._silence_s, self.due_at = _FIRST_LOOK_S, 0.0
        self._silent_since = time.monotonic()

    def soon(self) -> None:
        self._silent_since = time.monotonic()
        self._silence_s, self.due_at = _FIRST_LOOK_S, self._silent_since + _FIRST_LOOK_S

    def later(self) -> None:
        self._silence_s = min(2 * self._silence_s, _LAST_LOOK_S)
        self.due_at = time.monotonic() + self._silence_s

    @property
    def due(self) -> bool:
        return time.monotonic() >= self.due_at

    @property
    def silent_s(self) -> float:
        return time.monotonic() - self._silent_since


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
    """Sends to one part, and hands over all of that part's replies in order, whoever they are for.

    Replies are pushed, which is quick but can lose some. A part numbers all its replies, so a pushed
    one is taken only if it is the next. Gaps and silences are filled from the job's log.
    While ``only_own`` says so, a gap is passed over if the push says that it was all for others.

    The part may pass an address on, so the same goes for each other part, service or job that is heard.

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
        peek: Callable[[Json], None] | None = None,
    ) -> None:
        """One that ``may_rest`` can lose its stream while it is not in use. ``peek`` sees pushes out of order."""
        self._transport, self._job, self._part = transport, job, part
        self._status, self._may_rest, self._peek = status, may_rest, peek
        self._only_own, self._hear = only_own, hear
        self._sender = Sender(transport, job, since_epoch)
        # A push says nothing of what other parts have sent, so their place in the log is kept apart.
        self._log = LogReader(transport, job, ["sent"])
        self._log.through_epoch = max(since_epoch - 1, 0)
        self._others = OtherReplies(transport, [job, *hear], self._log.through_epoch)
        self._others_are_slow = False
        self._last_numbers: dict[Source, int] = {}
        self.recovery = recovery
        self.last_epoch = 0
        """That of the latest reply which has been handed over."""
        self._looks = _Looks()
        super().__init__()

    def _enter_process(self) -> None:
        self._reading = threading.RLock()
        self._opening = threading.Lock()
        self._pushes = Pushes(self._peek)
        self._listener: Listener | None = None
        self._addresses: set[str] = set()
        self._others.sessions = set()

    def close(self) -> None:
        """Stops listening, until the next message is sent."""
        listener, self._listener = self._listener, None
        if listener:
            listener.close()

    __del__ = close

    def listen(self) -> str:
        """Makes sure that replies are pushed, and returns their address."""
        listener = self._open_listener()
        try:
            address = listener.address()
        finally:
            self.check_history()  # After a recovery, that is why the job is not found.
        self._others.sessions.add(listener.session)
        self._addresses.add(address)
        return address

    def _open_listener(self) -> Listener:
        with self._opening:
            listener = self._listener
            if listener is None or listener.stopped or listener.session != self._sender.session:
                self.close()
                self._listener = listener = Listener(
                    self._transport, self._sender.session, self._hear, self._pushes.add
                )
                if self._may_rest:
                    _rest_others(listener)
            listener.used_at = time.monotonic()
            return listener

    def send(self, values: Iterable[object], key: int, tag: int, series: int = 0) -> Posted:
        """Saves messages that want replies. Rejections are not mistaken for those of another ``series``."""
        address, sender = self.listen(), self._sender
        self.check_history()
        place = sender.send(values, self._part, key, tag, want_reply=True, series=series)
        self._looks.soon()
        return Posted(self._transport, self._job, address, tag, place, sender)

    def tell(self, value: object, key: int, tag: int = 0) -> None:
        """Saves a message that wants no reply of its own."""
        self.check_history()
        self._sender.send([value], self._part, key, tag, want_reply=False)
        self._looks.soon()

    def change_address(self) -> None:
        """Has the replies to later messages sent to a new address."""
        self._sender = self._sender.successor()

    @property
    def read_through(self) -> int:
        """No reply of this epoch or an earlier one is still to be handed over."""
        return self._log.through_epoch

    def is_own(self, reply: Json) -> bool:
        return reply["address"] in self._addresses

    def ahead(self, address: str) -> Iterator[Json]:
        """Yields the next replies to an address that wait behind a gap, as far as none of them can be missing."""
        self.check_history()
        last = self._last_numbers.copy()
        for reply in self._pushes.untaken.copy():
            source, number = source_of(reply), int(reply["number"])
            if reply["address"] == address and _previous(reply) <= last.get(source, 0) < number:
                last[source] = number
                yield reply

    def wait(self, find: Callable[[], T | None], keep: Keep, deadline: Deadline, posted: Posted | None) -> T | None:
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
        if self._listener and self._may_rest:
            self._open_listener()
        if self._pushes.untaken:
            self._take_pushed(keep, deadline, fill_gaps=True)
        else:
            self._pushes.bell.wait(deadline.remaining(min(self._looks.due_at - time.monotonic(), _TURN_S)))
            self._take_pushed(keep, deadline, fill_gaps=False)
        return self._look(keep, deadline) if self._looks.due else None

    def _take_pushed(self, keep: Keep, deadline: Deadline, fill_gaps: bool) -> None:
        untaken = self._pushes.untaken
        pushed = len(untaken)
        # To a push, an earlier address of this channel is another's too.
        skips = pushed and len(self._addresses) == 1 and self._only_own()
        for _ in range(pushed):
            reply = untaken[0]
            source = source_of(reply)
            previous = _previous(reply) if skips else int(reply["number"]) - 1
            if previous > self._last_numbers.get(source, 0):
                log = self._log if source == (self._job, self._part) else self._others
                through = max(int(reply["epoch"]), int(untaken[-1]["epoch"]))
                if not fill_gaps or not self._await_log(keep, log, through, deadline):
                    return
            self._accept(keep, reply, int(reply["epoch"]))
            untaken.popleft()
            self._looks.soon()

    def _look(self, keep: Keep, deadline: Deadline) -> Status | None:
        status = self._status(deadline)
        self.check_history()
        found_own = self._read_log(keep, self._log, self._log.blocks(deadline=deadline))
        logs: list[Log] = [self._log]
        if status.parts > 1 or status.links or self._hear:
            found_own |= self._look_at_others(keep, deadline)
            logs.append(self._others)
        end_epoch = self._last_end(status, deadline)
        if end_epoch is not None and all(self._await_log(keep, log, end_epoch, deadline) for log in logs):
            return status
        if found_own and (listener := self._listener):
            listener.reconnect()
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
        return end_epoch

    def _look_at_others(self, keep: Keep, deadline: Deadline) -> bool:
        """Their logs may have to be derived, and no push is taken meanwhile. So they get only the silence so far."""
        if self._others_are_slow and self._looks.silent_s < _LAST_LOOK_S:
            return False
        log = self._others
        blocks = log.blocks(deadline=Deadline(deadline.remaining(self._looks.silent_s)), takes_s=0)
        self._others_are_slow = False
        try:
            return self._read_log(
                keep, log, self._in_time(log, blocks, lambda: deadline.passed or self._pushes.untaken)
            )
        except TimeoutError:
            self._others_are_slow = True
            return False

    def _await_log(self, keep: Keep, log: Log, through_epoch: int, deadline: Deadline) -> bool:
        """Reads through an epoch, unless it takes long to be verified. The caller has a deadline to watch."""
        blocks = log.blocks(through_epoch, deadline=Deadline(0), takes_s=0)
        try:
            self._read_log(keep, log, self._in_time(log, blocks, lambda: deadline.passed))
        except (TimeoutError, Unavailable):  # The next look finds out whether the cluster is down.
            return False
        return log is self._log or log.through_epoch >= through_epoch or not deadline.passed

    def _in_time(self, log: Log, blocks: Iterator[Json], hurry: Callable[[], object]) -> Iterator[Json]:
        """Another's log may be unread for hours back, so in a hurry only some of it is read."""
        start = log.through_epoch
        return blocks if log is self._log else takewhile(lambda _: log.through_epoch == start or not hurry(), blocks)

    def _read_log(self, keep: Keep, log: Log, blocks: Iterable[Json]) -> bool:
        """Says whether it found a new reply that should have been pushed."""
        found_own = False
        for block in blocks:
            source = {"job": block["job"], "part": block.get("part", 0)}
            if (source_of(source) == (self._job, self._part)) == (log is self._log):
                for reply in (record["sent"] for record in block["records"]):
                    if reply.get("address") and self._accept(keep, reply | source, int(block["epoch"])):
                        found_own = found_own or self.is_own(reply)
        return found_own

    def _accept(self, keep: Keep, reply: Json, epoch: int) -> bool:
        self.check_history()
        source, number = source_of(reply), int(reply["number"])
        if number <= self._last_numbers.get(source, 0):
            return False
        self._sender.seen_epoch = max(self._sender.seen_epoch, epoch)
        self.last_epoch = epoch
        keep(reply, epoch)
        self._last_numbers[source] = number
        if source == (self._job, self._part):
            # Replies are numbered in order, so no earlier epoch has one that is still unread.
            self._log.through_epoch = max(self._log.through_epoch, epoch - 1)
        return True

    def check_history(self) -> None:
        """After a recovery, the job may give the numbers of replies that were lost to new ones."""
        self._transport.check_history(self.recovery, f"connect or attach to job {self._job} again")


def source_of(reply: Json) -> Source:
    return int(reply["job"]), reply.get("part", 0)


def _previous(push: Json) -> int:
    """No reply to its address lies between this number and its own."""
    return int(push["number"]) - int(push.get("othersBefore", 0)) - 1


def _rest_others(newest: Listener) -> None:
    """Closes the streams that have been idle for longest, if there are too many. The log has their replies."""
    listeners = [each for reference in _dispensable.valuerefs() if (each := reference()) and not each.stopped]
    for listener in sorted(listeners, key=lambda each: each.used_at)[:-_MAX_IDLE_LISTENERS]:
        if time.monotonic() - listener.used_at > _IDLE_S:
            listener.close()
    _dispensable[id(newest)] = newest
