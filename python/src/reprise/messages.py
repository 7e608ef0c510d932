"""Messages to a job, and its replies."""

import threading
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Self

from ._channel import Channel, Posted, Source, source_of
from ._fork import PerProcess
from ._pickling import Portable, Recipe
from ._transport import Transport
from ._wire import Deadline, Json, Seconds, decode_payload
from .views import Status


@dataclass(frozen=True)
class Reply:
    """What a program passed to ``reply``."""

    value: Any
    tag: int
    epoch: int


class Connection(PerProcess, Portable):
    """Sends to one part of a job, and receives each reply once, and those of one part in order.

    In another process it is a connection of its own, which gets the replies to what that process sends.
    """

    def __init__(
        self,
        transport: Transport,
        job: int,
        part: int,
        status: Callable[[Deadline], Status],
        since: int,
        recovery: int,
        hear: tuple[int, ...] = (),
    ) -> None:
        self._transport, self._place = transport, (job, part, status)
        self._hear = hear
        self._channel = Channel(
            transport, job, part, status, recovery, since_epoch=since, hear=hear, only_own=lambda: True
        )
        super().__init__()

    def _recipe(self) -> Recipe:
        channel = self._channel
        return Connection, (self._transport, *self._place, channel.last_epoch, channel.recovery, self._hear)

    def _enter_process(self) -> None:
        self._asking = threading.RLock()
        self._unanswered = False
        self._series = 1
        self._sorting = threading.Lock()
        self._last_kept: defaultdict[Source, int] = defaultdict(int)
        self._ready: OrderedDict[tuple[Source, int], Reply] = OrderedDict()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops listening. The job is not told."""
        self._channel.close()

    def send(self, value: object, *, key: int = 0, tag: int = 0) -> None:
        """Sends a message that wants a reply, and returns once it is saved."""
        self.send_all([value], key=key, tag=tag)

    def send_all(self, values: Iterable[object], *, key: int = 0, tag: int = 0) -> None:
        """Sends many messages in few requests."""
        self._channel.send(values, key, tag)

    def ask(self, value: object, *, key: int = 0, tag: int = 0, timeout: Seconds | None = None) -> Any:
        """Sends a message, and returns the value of the next reply. Raises ApiError if the job rejects the message.

        The answer to an earlier ``ask`` that timed out or was interrupted is left for ``receive``.
        Threads ask one at a time.
        """
        deadline = Deadline(timeout)
        try:
            if not self._asking.acquire(timeout=deadline.remaining(threading.TIMEOUT_MAX)):
                raise TimeoutError("another thread's question is still open, so this one was not sent")
            if self._unanswered:
                # That answer may come at any time or never, so only its address can tell it from this one's.
                self._channel.change_address()
            self._unanswered = True
            question = self._channel.send([value], key, tag, self._series)
            reply = self._next(deadline, question)
            if reply.epoch < question.epochs.stop - 1:  # It answers an earlier message, so this one may be rejected.
                self._series += 1
            self._unanswered = False
            return reply.value
        finally:
            try:  # noqa: SIM105 - KeyboardInterrupt can come inside suppress.
                self._asking.release()
            except RuntimeError:  # It was not acquired.
                pass

    def receive(self, timeout: Seconds | None = None) -> Reply:
        """Returns the next reply. Raises JobEnded if none is left, and the job and those in ``hear`` have ended.

        A service outlives its callers, so a later call still returns what one has replied since.
        """
        return self._next(Deadline(timeout), None)

    def _next(self, deadline: Deadline, question: Posted | None) -> Reply:
        def take() -> Reply | None:
            with self._sorting:
                for (source, number), reply in self._ready.items():
                    if question is None or source[0] == question.address:
                        # An interrupted _keep may not have.
                        self._last_kept[source] = max(self._last_kept[source], number)
                        del self._ready[source, number]
                        return reply
            return None

        if reply := self._channel.wait(take, self._keep, deadline, question):
            return reply
        raise TimeoutError("the job has not replied yet")

    def _keep(self, reply: Json, epoch: int) -> None:
        source, number = source_of(reply), int(reply["number"])
        with self._sorting:
            if number > self._last_kept[source]:
                value, tag = decode_payload(reply.get("payload")), int(reply.get("tag", 0))
                self._ready[source, number] = Reply(value, tag, epoch)
                self._last_kept[source] = number
