"""A script's sessions, which are processes of its own job."""

import math
import os
import threading
from dataclasses import replace
from itertools import islice
from typing import Any, Self

from .._fork import PerProcess
from .._pickling import Recipe
from .._transport import Transport
from .._wire import Deadline, Json, Seconds, decode_payload
from ..errors import JobEnded, RepriseError
from ..outcomes import _Answers
from ..session import Batch, Session, tags_in
from ..views import State, Status
from . import edition, host
from .jobs import ScriptJob, amend_own_job, timeout_of

# Nothing else of a command reaches the device.
_ASKED = ("inputs", "shots", "packed", "program")


class _Taking(PerProcess):
    def _enter_process(self) -> None:
        self.lock = threading.Lock()


_taking = _Taking()


class ScriptBatch(Batch):
    """Asks at each look, so that what one thread sees does not depend on another's looks."""

    session: "ScriptSession"

    def __init__(self, session: "ScriptSession", tag: int, labels: list[Any] | None = None) -> None:
        """The ``labels`` replace the recorded ones, which may name Qiskit's circuits otherwise."""
        super().__init__(session, tag, _Answers(len(labels) if labels else None))
        self._labels = labels
        self._outcomes_after = [0]
        """How many outcomes there were after each number of replies."""

    def __reduce__(self) -> tuple[Any, ...]:
        return ScriptBatch, (self.session, self._tag, self._labels)

    def _look(self, deadline: Deadline) -> tuple[_Answers, Json | None]:
        """Returns the answers by then, and the job if that has ended."""
        has, timeout, job = len(self._outcomes_after) - 1, timeout_of(deadline), self.session._other_job
        if timeout is None and not job:
            if not self._answers.complete:
                self._take(host.tell("wait", batch=self._tag, has=has).get("replies", []), has)
            return self._answers, None
        which = {"batch": self._tag} | ({"job": job} if job else {})
        asked = host.ask("poll", which, None, **which, has=has, timeout=timeout)
        self._take(*((asked.answer.get("new", []), 0) if job else (asked.replies, has)))
        if asked.answer["complete"]:
            return self._answers, None
        outcomes = self._outcomes_after[asked.answer["replies"]]
        then = _Answers(self.total if self._labels or outcomes else None)
        then.outcomes = dict(islice(self._answers.outcomes.copy().items(), outcomes))
        then.times = {index: self._answers.times[index] for index in then.outcomes if index in self._answers.times}
        then.about = then.times.get(0, {}).get("about")
        then.share_rows(self._answers, asked.answer["replies"])
        return then, asked.answer.get("ended")

    def _take(self, replies: list[str], first: int) -> Self:
        with _taking.lock:
            for number, reply in enumerate(replies, first):
                if number == len(self._outcomes_after) - 1:
                    body = decode_payload({"json": reply})
                    if self._labels and "label" in body:
                        body["label"] = self._labels[body["index"]]
                    self._answers.add(number, body)
                    self._outcomes_after.append(len(self._answers.outcomes))
        return self

    def _await(self, deadline: Deadline) -> _Answers:
        answers, ended = self._look(deadline)
        if ended and not answers.complete:
            raise JobEnded(Status._parse(ended))
        return answers

    def cancel(self) -> None:
        self.session._check_own()
        host.ask("cancel", {"batch": self._tag}, batch=self._tag)

    def _now(self) -> _Answers:
        return self._look(Deadline(0))[0]


class ScriptSession(Session):
    """Is known by the ``tag`` of the request that opened it. Without one it is another job's, and can only be read."""

    def __init__(self, transport: Transport, job: ScriptJob, args: Json, key: int | None, tag: int = 0) -> None:
        self._transport, self._args, self._position, self._tag = transport, args, key, tag
        self._keys, self._closed, self._entered_in = [key or 0], False, os.getpid()
        self._submitted: list[int] = []
        self._other_job = 0 if job.id == host.JOB else job.id
        self.job, self.id = job, job.id

    def _recipe(self) -> Recipe:
        return ScriptSession, (self._transport, self.job, self._args, self._position, self._tag)

    def _mark_used(self) -> Self:
        return self

    @property
    def _keeps_time(self) -> bool:
        return not edition.is_before(2)

    def _presences(self) -> list[tuple[float, float]]:
        """It frees the device while the script is interrupted."""
        if not self._tag:
            return super()._presences()
        what = {"hold": True, "present": True}
        asked = host.ask("hold", what, session=self._tag, many=[what])
        answer = ScriptBatch(self, asked.tag)._take(asked.replies, 0)._await(Deadline(None)).hold or {}
        return [(since, until or math.inf) for since, until in answer["present"]]

    def _check_own(self) -> None:
        if not self._tag:
            raise RepriseError(f"a script can read session {self.id}, but runs commands only in those that it opens")

    def _ask(self, op: str, what: Json, labels: list[Any] | None, **fields: Any) -> ScriptBatch:
        self._check_own()
        asked = host.ask(op, what, session=self._tag, key=self._key(), **fields)
        return ScriptBatch(self, asked.tag, labels)._take(asked.replies, 0)

    def _hold(self, deadline: Deadline) -> _Answers:
        return self._ask("hold", {}, None, many=[{"hold": True}])._await(deadline)

    def _queue(self, messages: list[Json], deadline: Deadline) -> Batch:
        commands = [command for message in messages for command in message["commands"]]
        asked = [{key: each[key] for key in _ASKED if key in each} for each in commands]
        what = {"commands": asked, "stream": messages[0]["stream"]}
        host.check_fits(commands)
        batch = self._ask("submit", what, [each["label"] for each in commands], many=messages, commands=len(commands))
        self._submitted.append(batch._tag)
        return batch

    def _await_log(self) -> None:
        """Its host reads the log."""

    def _batch(self, tag: int) -> Batch:
        return ScriptBatch(self, tag)

    _named_batch = _batch

    def batches(self) -> list[Batch]:
        if not self._tag:
            tags = tags_in(self.job.records("sent"))
        elif host.FORMAT < 3:
            tags = self._submitted
        else:
            tags = host.tell("batches", session=self._tag, key=self._key())["answer"] or []
        return [self._batch(tag) for tag in tags]

    def _tell(self, request: Json, tag: int = 0) -> None:
        """An exception that leaves a ``with`` block is the script's own to catch."""

    def close(self) -> None:
        self._check_own()
        self._closed = True
        assert isinstance(self.job, SessionJob)
        self.job._close(self._keys[0], State.SUCCEEDED)

    def _abandon(self) -> None:
        self._closed = True


class SessionJob(ScriptJob):
    """The script's job as one of its sessions sees it. That ends when the session does."""

    def __init__(self, transport: Transport, tag: int, devices: int) -> None:
        super().__init__(transport, Status._parse(host.SETTING["job"]))
        self._tag, self._devices = tag, devices
        self._endings: dict[int, State] = {}

    def _recipe(self) -> Recipe:
        return SessionJob, (self._transport, self._tag, self._devices)

    def _close(self, key: int, ending: State) -> None:
        self._endings[key] = ending
        host.ask("close", session=self._tag, key=key)

    def _drained(self, timeout: float | None) -> Status | None:
        """Returns the status if the session has no unfinished batch within the timeout."""
        if timeout is None:
            host.tell("wait", session=self._tag)
        elif not host.ask("poll", session=self._tag, timeout=timeout).answer["complete"]:
            return None
        return replace(self._line.status, state=self._endings[0] if self._is_closed else State.RUNNING)

    @property
    def _is_closed(self) -> bool:
        return len(self._endings) == self._devices

    def status(self) -> Status:
        if self._is_closed and (ended := self._drained(0)):
            return ended
        return self._of_whole_job()

    def _of_whole_job(self) -> Status:
        return replace(Status._parse(self._transport.call("GetJob", {"job": self.id})["job"]), id=self.id)

    def _amend(self, change: Json) -> Status:
        amend_own_job(change)
        return self._of_whole_job()

    def wait(self, timeout: Seconds | None = None) -> Status:
        if status := self._drained(timeout_of(Deadline(timeout))):
            return status
        raise TimeoutError(f"a session of job {self.id} still has commands to run")

    def cancel(self) -> Status:
        host.ask("cancel", session=self._tag)
        return self._end(State.CANCELLED)

    def finish(self) -> Status:
        return self._end(State.SUCCEEDED)

    def _end(self, state: State) -> Status:
        for key in range(self._devices):
            self._close(key, state)
        return replace(self._line.status, state=state)
