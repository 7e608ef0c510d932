"""Sessions: jobs that hold device time and run a client's commands. The job itself is session.star."""

import math
import os
import secrets
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import partial
from itertools import chain
from typing import Any, Self

from ._batching import check_sizes, encode_command, to_messages
from ._channel import Channel
from ._ending import is_clean_exit, passing_through_finally
from ._farewell import error_text, left_open
from ._inputs import Inputs
from ._pickling import Portable, Recipe
from ._transport import Transport
from ._wire import Deadline, Json, Seconds, decode_payload
from .errors import ApiError, DeviceError, JobEnded, JobFailed, NotFound, RepriseError, Unavailable
from .job import Job
from .outcomes import Outcome, _Answers
from .records import LogReader, Record, records_of

Program = str | Mapping[str, Any]
"""OpenQASM text for a quantum device, or a dict for an analog one."""

WHOLE_BATCHES = "whole_batches"
"""Marks the arguments of a session whose receipts say that a batch is whole."""
KEEPS_TIME = "keeps_time"
"""Marks those of a session that counts and limits each batch's time on the device."""
# Until the session takes a message, it lies in a mailbox at up to ten times its size.
_MAX_UNTAKEN_MESSAGES = 4
_FIRST_RANDOM_TAG = 1 << 48
# A batch waits for room in the session while more comes free at least this often.
_ROOM_PATIENCE_S, _ROOM_POLL_S = 5.0, 0.5


@dataclass(frozen=True)
class Command:
    """A program with the values of its ``input``s. ``label`` is any JSON value, and returns with the outcome.

    It is a sweep if an input is a list or array: the circuit then runs for each row, with ``shots`` in each.
    ``packed`` gives each row's single shots. It makes any other circuit a sweep of one row.
    """

    program: Program
    inputs: Inputs = field(default_factory=dict)
    shots: int | None = None
    label: Any = None
    # Gives shots in order, at nearly the speed of counts. Off, as counts are smaller: set it if the order matters
    # (journal/sweeps.md).
    packed: bool = False


@dataclass(frozen=True)
class Window:
    """Time on a device."""

    id: int
    device: str
    start: datetime
    end: datetime


_Receipts = dict[int, dict[int, Json]]
"""For each batch that is being submitted, by its tag, what the session said to each message, by its first command."""


def _note_receipt(receipts: _Receipts, reply: Json) -> None:
    if (of_batch := receipts.get(-int(reply.get("tag", 0)))) is not None:
        receipt = decode_payload(reply["payload"])
        of_batch[receipt["first"]] = receipt


def _only_own(requests: dict[int, _Answers], reattached: bool) -> bool:
    """Says whether a session wants no replies but those to this process. A forked child may await its parent's."""
    return not reattached and all(answers.pid == os.getpid() for answers in requests.copy().values())


class _Sought:
    """A batch that a user has named by its id. Its session's log has a receipt for it by now, if it exists."""

    def __init__(self, session: "Session", tag: int) -> None:
        self._channel, self._answers, self._id = session._channel, session._answers(tag), _batch_id(session.id, tag)
        self._transport, self._sealed = session._transport, 0

    def check(self, deadline: Deadline) -> None:
        if self._answers.total is not None or not self._channel.has_read(1):
            return
        self._sealed = self._sealed or int(self._transport.call("GetCluster", {}, deadline=deadline).get("epoch", 0))
        if self._sealed and self._channel.has_read(self._sealed + 1):
            raise NotFound("not_found", f"there is no batch {self._id}; Session.batches() lists a session's")


class Batch:
    """Commands that were submitted together. ``Client.batch(id)`` finds them again."""

    def __init__(self, session: "Session", tag: int, answers: _Answers) -> None:
        self._answers = answers
        self._tag = tag
        self.session = session
        self.id = _batch_id(session.id, tag)

    def __repr__(self) -> str:
        return f"<Batch {self.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        # The session in the other process may have passed over this batch's replies already.
        return _found_batch, (self.session._reader(), self._tag, self.total)

    @property
    def total(self) -> int | None:
        """How many commands it has. One that was found again knows that once it has been asked for a result."""
        return self._answers.total

    def done(self) -> bool:
        """Says whether every command has its outcome, without waiting. Raises JobEnded if some never will."""
        return self._await(Deadline(0)).complete

    def _await(self, deadline: Deadline) -> _Answers:
        self.session._await(self._answers, deadline)
        return self._answers

    def result(self, timeout: Seconds | None = None) -> list[Outcome]:
        """Waits for every outcome, and returns them in order. A failed command is an outcome too.

        Raises JobFailed if the session's job is known to be untrusted.
        """
        return self._result(Deadline(timeout))

    def _result(self, deadline: Deadline) -> list[Outcome]:
        if not (answers := self._await(deadline)).complete:
            raise self.session._still_busy(answers)
        self.session._check_trust()
        return [outcome for _, outcome in sorted(answers.outcomes.items())]

    def cancel(self) -> None:
        """Gives each unfinished command the error ``cancelled``. The session and its other batches go on."""
        if not self.done():
            self.session._tell({"cancel": True}, self._tag)

    def so_far(self) -> dict[int, Outcome]:
        """The outcomes that there are now, by position. It works on a cancelled or untrusted session too."""
        return dict(sorted(self._now().outcomes.copy().items()))

    def rows_so_far(self) -> dict[int, list[Outcome]]:
        """The rows that each sweep has finished, by the sweep's position, whether or not it has its outcome."""
        return {index: sweep.rows for index, sweep in self._now().begun().items()}

    def _now(self) -> _Answers:
        with suppress(JobEnded):
            self.done()
        return self._answers


def _batch_id(session: int, tag: int) -> str:
    return f"{session}-{tag:x}"


def _found_batch(reader: "Session", tag: int, total: int | None = None) -> Batch:
    answers = reader._answers(tag)
    answers.total = answers.total or total
    return Batch(reader, tag, answers)


class Session(Portable):
    """Holds device time across many calls. It is safe for concurrent use, by threads and by processes.

    Leaving its ``with`` block closes it; an exception is logged, and cancels it. After a timeout its queued
    commands still run, and it then fails, as does one that expires after its script has died.
    """

    def __init__(
        self,
        transport: Transport,
        job: Job,
        args: Json,
        key: int | None,
        reattached: bool = False,
        recovery: int | None = None,
    ) -> None:
        """Without a ``key`` it stands for all of the devices that the job has booked together."""
        devices = range(len(args.get("together", [args])))
        if key is not None and key not in devices:
            raise ValueError(f"session {job.id} has no position {key}; its devices have 0 to {devices[-1]}")
        self._transport = transport
        self._args = args
        self._keys = devices if key is None else [key]
        self._position, self._reattached = key, reattached
        self._counted: tuple[int, Iterator[int]] | None = None
        """The process that opened it, and its tags."""
        self._twin: Session | None = None
        self._open: dict[int, _Answers] = {}
        self._receipts: _Receipts = {}
        self._partial: set[int] = set()
        """The tags of batches whose submission failed midway, and that are still to be cancelled."""
        only_own = partial(_only_own, self._open, reattached)
        recovery = job._line.recovery if recovery is None else recovery
        self._channel = Channel(transport, job.id, 0, job._status_by, recovery, only_own=only_own, may_rest=True)
        self._closed = False
        self._older_error = sys.exception()
        """One that was under way when it began is not its failure."""
        self._entered_in = os.getpid()
        self.job = job
        self.id = job.id

    def _recipe(self) -> Recipe:
        return Session, (
            self._transport,
            self.job,
            self._args,
            self._position,
            self._reattached,
            self._channel.recovery,
        )

    def _reattach(self, key: int | None) -> "Session":
        return Session(self._transport, self.job, self._args, key, True, self._channel.recovery)

    @property
    def _takes_sweeps(self) -> bool:
        """They came in the same release as ``move``."""
        return "move" in self._args

    @property
    def _keeps_time(self) -> bool:
        return KEEPS_TIME in self._args

    def _presences(self) -> list[tuple[float, float]]:
        """The times in which it could keep its device for its client."""
        return [(0, math.inf)]

    def _reader(self) -> "Session":
        """This session, as one that can be asked for any batch."""
        if self._reattached:
            return self
        self._twin = self._twin or self._reattach(self._position)
        return self._twin

    def __repr__(self) -> str:
        return f"<Session {self.id}>"

    def __enter__(self) -> Self:
        self._entered_in = os.getpid()
        return self

    def __exit__(self, failure: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        if self._entered_in != os.getpid():  # A forked child is leaving its parent's block.
            return
        if failure is None or is_clean_exit(error):
            self.close()
            self.job.wait()
            self._check_trust()
        else:
            # The cluster may be what failed, and the first error is the one to show.
            with suppress(RepriseError):
                self._tell({"raised": failure.__name__ if error is None else error_text(error)})
            with suppress(RepriseError):
                if issubclass(failure, TimeoutError):
                    self.close()
                else:
                    self.cancel()

    def hold(self, timeout: Seconds | None = None) -> Window:
        """Returns the session's window, booking one if it has none. The window may not have opened yet."""
        if not (answers := self._hold(Deadline(timeout))).complete:
            raise self._still_busy(answers)
        assert answers.hold is not None
        if "error" in answers.hold:
            raise DeviceError(f"session {self.id} could not book", answers.hold["error"])
        window = answers.hold["window"]
        start, end = (datetime.fromtimestamp(window[edge], UTC) for edge in ("start", "end"))
        return Window(window["id"], window["device"], start, end)

    def _hold(self, deadline: Deadline) -> _Answers:
        key, tag = self._key(), self._new_tag()
        self._cancel_partial()
        answers = self._open[tag] = _Answers()
        answers.posted = self._channel.send([{"hold": True}], key, tag)
        self._await(answers, deadline)
        return answers

    def run(
        self,
        program: Program,
        inputs: Inputs | None = None,
        *,
        shots: int = 1024,
        # Gives single shots in order, and keeps those taken before a window's end. Off, as counts are faster: 4.3 s
        # against 4.8 for 1,000 circuits. Set it to see drift (journal/python-sessions.md).
        stream: bool = False,
        timeout: Seconds | None = None,
    ) -> Outcome:
        """Runs one program, or with lists as inputs a sweep of it, and waits. Raises DeviceError if it fails."""
        deadline = Deadline(timeout)
        batch = self._submit([Command(program, inputs or {})], shots, {"stream": stream}, deadline)
        (outcome,) = batch._result(deadline)
        if outcome.error is not None:
            kept = f" at row {len(outcome.rows)}, and batch {batch.id} has the rows before it" if outcome.rows else ""
            raise DeviceError("the command failed" + kept, outcome.error)
        return outcome

    # stream is as for run, which says when to set it (journal/python-sessions.md).
    def submit(self, commands: Iterable[Command | Program], *, shots: int = 1024, stream: bool = False) -> Batch:
        """Queues commands, and returns once the session has taken them. They run even if this process ends.

        If its queue is full, this waits while that drains, and otherwise raises ApiError.
        """
        return self._submit(commands, shots, {"stream": stream})

    def _submit(
        self, commands: Iterable[Command | Program], shots: int, rules: Json, deadline: Deadline | None = None
    ) -> Batch:
        if isinstance(commands, str | Mapping):
            raise TypeError("submit takes a list of programs; use run for one")
        given = (each if isinstance(each, Command) else Command(each) for each in commands)
        encoded = [encode_command(each, shots, rules["stream"]) for each in given]
        if not self._takes_sweeps and any("rows" in each for each in encoded):
            raise ValueError(f"an earlier release opened session {self.id}; submit a command for each row of a sweep")
        if not encoded:
            raise ValueError("there is nothing to run; give at least one program")
        return self._queue(to_messages(encoded, rules), deadline or Deadline(None))

    def _submit_alone(self, commands: Iterable[Command], shots: int, rules: Json) -> Batch:
        """Submits the only batch of a session that was opened for it, and closes the session."""
        try:
            batch = self._submit(commands, shots, rules | {"alone": True})
        except BaseException as error:
            self.__exit__(type(error), error)
            raise
        self.close()
        return batch

    def _queue(self, messages: list[Json], deadline: Deadline) -> Batch:
        check_sizes(messages, self.id, self._args.get("room"))
        most_free, patience = -1, Deadline(None)
        while True:
            key, tag = self._key(), self._new_tag()
            self._cancel_partial()
            answers = self._open[tag] = _Answers(messages[0]["total"])
            try:
                free = self._offer(messages, key, tag, deadline)
            except BaseException:
                self._open.pop(tag, None)
                raise
            finally:
                self._receipts.pop(tag, None)
            if free is None:
                return Batch(self, tag, answers)
            del self._open[tag]
            if free > most_free:
                most_free, patience = free, Deadline(_ROOM_PATIENCE_S)
            if patience.passed or deadline.passed or messages[0]["later"] > self._args["room"]:
                raise self._full(free)
            time.sleep(deadline.remaining(_ROOM_POLL_S))

    def _offer(self, messages: list[Json], key: int, tag: int, deadline: Deadline) -> int | None:
        """Returns None if the session has taken the batch, or else how many bytes it has room for."""
        if "room" not in self._args:  # A session of an earlier release gives no receipts.
            self._open[tag].posted = self._channel.send(messages, key, tag)
            return None
        receipts = self._receipts[tag] = {}

        def refusal(group: list[Json]) -> Json | None:
            posted, wanted = self._channel.send(group, key, tag), {message["first"] for message in group}
            if not self._channel.wait(lambda: wanted.issubset(receipts) or None, self._file, deadline, posted):
                raise self._still_busy(None)
            refused = next((receipts[first] for first in wanted if "refused" in receipts[first]), None)
            if refused and refused["refused"] == "closed":
                raise self._is_closed()
            return refused

        try:
            # The first message asks for room for all. The session runs none of them until it has the last.
            for start in range(1 - _MAX_UNTAKEN_MESSAGES, len(messages), _MAX_UNTAKEN_MESSAGES):
                if refused := refusal(messages[max(start, 0) : start + _MAX_UNTAKEN_MESSAGES]):
                    return int(refused["free"])
        except (ApiError, KeyboardInterrupt) as error:
            if len(messages) > 1:
                self._partial.add(tag)
                if isinstance(error, Unavailable):
                    doubt = f"batch {_batch_id(self.id, tag)} may have been taken"
                    advice = "it runs until the next submit, run, hold or close of this session cancels it"
                    raise Unavailable(error.code, f"{error}; {doubt}, and {advice}") from error
                with suppress(RepriseError):  # The first error is the one to show.
                    self._cancel_partial()
            raise
        return None

    def _cancel_partial(self) -> None:
        for tag in self._partial.copy():
            self._tell({"cancel": True}, tag)
            self._partial.discard(tag)

    def batches(self) -> list[Batch]:
        """Reads from the job's log every batch that it has taken, oldest first."""
        self._channel.check_history()
        reader = self
        if not self._reattached or "together" in self._args:  # The log does not say whose a batch is.
            reader = self._reattach(None)
        # Outcomes are pushed before the log has them.
        log = LogReader(self.job._line, self.id, ["sent"])
        records = chain.from_iterable(map(records_of, chain(log.blocks(self._channel.last_epoch), log.blocks())))
        return [reader._batch(tag) for tag in tags_in(records)]

    def _await_log(self) -> None:
        """Returns once the log has every batch that the session has taken by now."""
        if not self.job._line.status.state.final:
            present = int(self._transport.call("GetCluster", {}).get("epoch", 0)) + 1
            list(LogReader(self.job._line, self.id, ["escalation"]).blocks(present))

    def _batch(self, tag: int) -> Batch:
        return _found_batch(self, tag)

    def _named_batch(self, tag: int) -> Batch:
        """Waiting for one that does not exist raises NotFound, unless an earlier release opened the session."""
        if self._args.get(WHOLE_BATCHES):
            self._answers(tag).posted = _Sought(self, tag)
        return self._batch(tag)

    def close(self) -> None:
        """Ends the session once its queued commands have run, without waiting. Their outcomes stay readable.

        In a ``finally`` that an exception has led to, it also logs that, and the session then fails.
        """
        if not self._closed:
            error = passing_through_finally()
            if error and error is not self._older_error and not (is_clean_exit(error) or type(error) is GeneratorExit):
                self._tell({"raised": error_text(error)})
            self._cancel_partial()
            self._tell({"close": True})
            self._mark_closed()
            self._hang_up_if_done()

    def cancel(self) -> None:
        """Ends the session now. Commands without an outcome never get one."""
        self._abandon()
        self.job.cancel()

    def _abandon(self) -> None:
        self._mark_closed()
        self._channel.close()

    def _mark_used(self) -> Self:
        left_open.sessions[self._channel.recovery, self.id, self._keys[0]] = self._transport
        return self

    def _mark_closed(self) -> None:
        self._closed, self._older_error = True, None
        for key in self._keys:
            left_open.sessions.pop((self._channel.recovery, self.id, key), None)

    def _new_tag(self) -> int:
        """The process that opened a session counts, so that equal runs are equal. No other knows how far it is."""
        if self._counted and self._counted[0] == os.getpid():
            return next(self._counted[1])
        return _FIRST_RANDOM_TAG + secrets.randbits(48)

    def _key(self) -> int:
        """Which of the job's sessions a new request is for."""
        if self._closed:
            raise self._is_closed()
        if len(self._keys) > 1:
            raise ValueError(f"job {self.id} booked devices together; say which, by attach({self.id}, position)")
        self._mark_used()
        return self._keys[0]

    def _tell(self, request: Json, tag: int = 0) -> None:
        for key in self._keys:
            self._channel.tell(request, key, tag)

    def _check_trust(self) -> None:
        """Goes by the status that was last read, so outcomes stay readable without the cluster."""
        if (status := self.job._line.status).mismatch is not None:
            raise JobFailed(status)

    def _is_closed(self) -> RepriseError:
        return RepriseError(f"session {self.id} is closed; open another")

    def _full(self, free: int) -> ApiError:
        room = f"session {self.id} has room for {max(free, 0):,} more bytes of commands, of {self._args['room']:,}"
        advice = "submit this batch when earlier ones have run, or open the session with more memory_mib"
        return ApiError("resource_exhausted", f"{room}; {advice}")

    def _still_busy(self, answers: _Answers | None) -> TimeoutError:
        cause = None
        with suppress(TimeoutError):
            cause = self.job._status_by(Deadline(0)).waiting_for
        progress = f" after {len(answers.outcomes)} of {answers.total} commands" if answers and answers.total else ""
        return TimeoutError(f"session {self.id} is still busy{progress}" + (f"; it waits for {cause}" if cause else ""))

    def _answers(self, tag: int) -> _Answers:
        return self._open.setdefault(tag, _Answers())

    def _await(self, answers: _Answers, deadline: Deadline) -> None:
        self._channel.wait(lambda: answers.complete or None, self._file, deadline, answers.posted)
        self._hang_up_if_done()

    def _file(self, reply: Json, _epoch: int) -> None:
        if (tag := int(reply.get("tag", 0))) < 0:
            _note_receipt(self._receipts, reply)
            if self._reattached:
                self._answers(-tag).note(decode_payload(reply["payload"]))
        # A client that reattached may yet be asked for any batch, so it keeps them all.
        elif answers := self._answers(tag) if self._reattached else self._open.get(tag):
            answers.add(int(reply["number"]), decode_payload(reply.get("payload")))
            if answers.complete and not self._reattached:
                self._open.pop(tag, None)

    def _hang_up_if_done(self) -> None:
        if self._closed and all(answers.complete for answers in self._open.copy().values()):
            self._channel.close()


def tags_in(records: Iterable[Record]) -> list[int]:
    """The tags of the batches that a session's records take or answer, oldest first."""
    replies = (record.fields for record in records if "payload" in record.fields)
    tags = (abs(reply.get("tag", 0)) for reply in replies if "index" in reply["payload"] or "total" in reply["payload"])
    return list(dict.fromkeys(tags))


class Together(tuple[Session, ...]):
    """A session for each of several devices that were booked for the same time.

    They are one job. Use ``with`` on all of them together; cancelling one cancels all.
    """

    def __enter__(self) -> Self:
        for session in self:
            session.__enter__()
        return self

    def __exit__(self, failure: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        if self[0]._entered_in != os.getpid():
            return
        for session in self[1:]:
            if failure is None or is_clean_exit(error):
                session.close()
            elif issubclass(failure, TimeoutError):
                session.__exit__(failure, error)
            else:
                session._abandon()
        self[0].__exit__(failure, error)
