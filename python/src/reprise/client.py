"""The entry point: a client of one cluster."""

import json
import math
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from datetime import datetime
from importlib.resources import files
from itertools import count
from pathlib import Path
from typing import Any, Self, Unpack

from ._amending import texts_of
from ._bookings import OwnBookings, booking_rules
from ._pickling import Portable, Recipe
from ._replays import result_of
from ._script import host
from ._shapes import fill
from ._submitting import CommonOptions, RunnerOptions, ScriptOptions, ids_of, submit_script
from ._text import read_program
from ._transport import Transport
from ._wire import Json, Seconds, encode_json, seconds_of
from .admin import Admin
from .config import Config
from .errors import DeviceError, JobFailed, NotFound
from .job import Job
from .past import Counterfactual
from .queueing import QueueOptions, Share, split_options
from .runs import Filters, Runs, find_runs
from .session import KEEPS_TIME, WHOLE_BATCHES, Batch, Session, Together
from .studies import Array
from .target import DeviceTarget
from .views import Device, Fault, Reservation, State, Status, Usage

_SESSION_PROGRAM = "session.star"
# The language has no load, so they are joined.
_SESSION_FILES = (_SESSION_PROGRAM, "clocks.star", "flights.star", "windows.star", "sweeps.star", "door.star")
_DEFAULT_MEMORY_MIB = 256
# Stands for seed=0, since the API takes 0 for the job's number. The reprise command sends the same.
_ZERO_SEED = 1 << 53
# Of a session's memory, queued commands may take this much. The rest is for results.
_QUEUE_SHARE = 3 / 8
_PAGE = 1000
_LARGEST_PAGE = 10_000


class JobOptions(CommonOptions, total=False):
    """The fields of the API's JobSpec."""

    parts: int
    serves: str
    allow: Sequence[str]
    links: Sequence[str]
    replaces: int
    no_freed_time: bool
    millicores: int
    memory_mib: int


class FileOptions(JobOptions, RunnerOptions, total=False):
    """Those of a program, or for a file whose name ends in .py, of a script."""


Arguments = Mapping[str, object] | Sequence[object] | None
"""A program's are a dict, and a script's are the words of its command line."""


class BookingOptions(JobOptions, total=False):
    """Those of any job that runs a client's commands."""

    # Runs a command again after outcome_unknown. Off, as the equipment may then act twice: set it for commands
    # that leave nothing behind (journal/bugs/a-session-ran-a-command-twice.md).
    retry_unknown: bool


class SessionOptions(BookingOptions, QueueOptions, total=False):
    """Those of a job that waits in the queue."""


def connect(
    config: Config | str | os.PathLike[str] | None = None, *, user: str | None = None, retry_for: Seconds = 30
) -> "Client":
    """Returns a client of the cluster in a client.json; see :meth:`Config.load`.

    An operator may act for a ``user``. A call that keeps failing is given up after ``retry_for``.
    With ``math.inf``, it waits out an outage of any length. So does a script under ``reprise run``,
    whose client is always that of its own job's cluster.
    """
    if host.SETTING:
        from ._script.client import ScriptClient

        return ScriptClient(user)
    retry_for_s = math.inf if retry_for == math.inf else seconds_of(retry_for)
    return Client(Transport(config if isinstance(config, Config) else Config.load(config), user, retry_for_s))


class Client(Portable):
    """A connection to a cluster, from :func:`connect`. It is safe for concurrent use.

    It can be pickled, as can all that comes from it. The pickle holds no token, so its reader needs client.json.
    """

    _job_type: type[Job] = Job
    _array_type: type[Array] = Array

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._bookings = OwnBookings(self)
        self.admin = Admin(transport)

    def _recipe(self) -> Recipe:
        return Client, (self._transport,)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Jobs and sessions run on."""
        self._transport.close()

    def submit(
        self,
        path: str | os.PathLike[str] | None = None,
        args: Arguments = None,
        *,
        source: str | None = None,
        request_id: str | None = None,
        **options: Unpack[FileOptions],
    ) -> Job:
        """Starts a job from a Starlark file or ``source``, or from a script. Raises JobFailed if it is refused.

        Retries make one job. To get that across restarts of this process too, pass a ``request_id``.
        """
        return self._start(path, source, args, request_id, options, ["submit"], {})

    def submit_script(
        self, path: str | os.PathLike[str], args: Sequence[object] = (), **options: Unpack[ScriptOptions]
    ) -> Job:
        """Starts a Python script on a runner, with ``args`` as its ``sys.argv[1:]``. It needs the reprise command."""
        return self._admitted("GetJob", {"job": submit_script(self._transport, path, args, options)})

    def map(
        self,
        path: str | os.PathLike[str] | None = None,
        items: Iterable[Mapping[str, object]] = (),
        args: Arguments = None,
        *,
        at_once: int = 0,
        retries: int = 0,
        source: str | None = None,
        request_id: str | None = None,
        **options: Unpack[FileOptions],
    ) -> Array:
        """Starts a job for each item. A program finds it among its arguments, and a script gets ``--name=value``.

        By default 256 run ``at_once``. One that fails is started again up to ``retries`` times.
        """
        verb = ["map", "--items=-", f"--at-once={at_once}", f"--retries={retries}"]
        plan = {"array": {"at_once": at_once, "retries": retries}}
        array = self._start(path, source, args, request_id, options, verb, plan, encode_json(list(items)))
        assert isinstance(array, Array)
        return array

    def schedule(
        self,
        path: str | os.PathLike[str] | None = None,
        args: Arguments = None,
        *,
        cron: str,
        tz: str,
        grace: Seconds = 600,
        # Starts every job on time. Off, as jobs would pile up behind a dead device: set it if they are independent. It
        # has no gain to measure (journal/studies.md).
        overlap: bool = False,
        source: str | None = None,
        request_id: str | None = None,
        **options: Unpack[FileOptions],
    ) -> Job:
        """Starts a job at each local time of ``cron``, or up to ``grace`` later, until the schedule is cancelled."""
        seconds = max(math.ceil(seconds_of(grace)), 1)
        verb = ["schedule", f"--cron={cron}", f"--tz={tz}", f"--grace={seconds}s", f"--overlap={overlap}"]
        plan = {"schedule": {"cron": cron, "time_zone": str(tz), "grace_seconds": seconds, "overlap": overlap}}
        return self._start(path, source, args, request_id, options, verb, plan)

    def _start(
        self,
        path: str | os.PathLike[str] | None,
        source: str | None,
        args: Arguments,
        request_id: str | None,
        options: FileOptions,
        verb: list[str],
        plan: Json,
        items: str = "",
    ) -> Job:
        """A script goes by the command's ``verb``, and a program has the ``plan`` added to its spec."""
        if path is None or source is not None or Path(path).suffix.lower() not in (".py", ".ipynb"):
            return self._submit(*read_program(path, source), args or {}, request_id, options, plan, items)
        if isinstance(args, Mapping | str):
            raise TypeError("a script's args are a list of words, such as ['--rounds', 20]")
        flags = {**options, "request_id": request_id or ""}
        return self._admitted("GetJob", {"job": submit_script(self._transport, path, args or (), flags, verb, items)})

    def _submit(
        self,
        filename: str,
        source: str,
        args: Any,
        request_id: str | None,
        options: JobOptions,
        plan: Json | None = None,
        items: str = "",
    ) -> Job:
        if unknown := options.keys() - JobOptions.__optional_keys__:
            raise TypeError(f"{min(unknown)} is not an option; use {', '.join(JobOptions.__annotations__)}")
        spec: Json = {"name": Path(filename).stem, **options, "args_json": encode_json(dict(args))} | (plan or {})
        if "after" in options:
            spec["after"] = ids_of(options["after"])
        spec["on_fault"] = "ON_FAULT_" + options.get("on_fault", "retry").upper()
        if "tags" in options:
            spec["tags"] = texts_of(options["tags"] or ())
        if options.get("seed") == 0:
            spec["seed"] = _ZERO_SEED
        headers = {} if request_id else {"Reprise-New-Since": self._transport.recently()[1]}
        request = {"requestId": request_id or host.new_id(16), "filename": filename, "source": source}
        if items:
            request["itemsJson"] = items
        return self._admitted("Submit", request | {"spec": spec}, headers)

    def _admitted(self, method: str, request: Json, headers: dict[str, str] | None = None) -> Job:
        status = Status._parse(self._transport.call(method, request, headers=headers)["job"])
        if status.state == State.REFUSED:
            raise JobFailed(status)
        return self._handle(status)

    def _handle(self, status: Status) -> Job:
        return (self._array_type if status.items else self._job_type)(self._transport, status)

    def job(self, id: int) -> Job:
        """Finds a job again, running or long ended. An array's is an :class:`Array`."""
        return self._handle(Status._parse(self._transport.call("GetJob", {"job": id})["job"]))

    # live_only leaves out jobs that have ended. Off, so that no result is hidden: set it to see what still runs. Gain
    # not measured, and no journal entry covers it.
    def jobs(self, *, owner: str = "", live_only: bool = False) -> Iterator[Status]:
        """Yields the jobs that the caller may see, newest first."""
        for job in self._pages("ListJobs", "jobs", {"owner": owner, "liveOnly": live_only}):
            whole = self._transport.call("GetJob", {"job": job["id"]})["job"] if job.get("resultOmitted") else job
            yield Status._parse(whole)

    def runs(self, where: str = "", *, limit: int | None = None, **filters: Unpack[Filters]) -> Runs:
        """Finds the jobs that meet the filters, and a condition such as ``"args.r > 1.5 and result.energy < 0"``."""
        return find_runs(self._transport, where, filters, limit)

    def session(
        self,
        device: str = "quantum",
        seconds: Seconds = 60,
        *,
        idle: Seconds = 30,
        expire: Seconds = 3600,
        # Goes on at once on another device when its own fails. Off, as a calibration would then no longer hold: set it
        # if no result depends on another's device (journal/sessions-keep-their-device.md).
        move: bool = False,
        **options: Unpack[SessionOptions],
    ) -> Session:
        """Opens a session on a device, or on any of the domain ``quantum`` or ``analog``.

        Its commands wait in the queue for a turn of up to ``seconds``, and again whenever one ends or is
        revoked. After ``idle`` without a command, or a minute at most, it gives the turn back until the next
        request. After ``expire`` more, it ends, and fails unless its script has exited cleanly.

        It keeps the device of its first outcome or ``hold``, and waits while that is down, unless it may ``move``.
        """
        rules = {"renew": True, "at": None, "idle": seconds_of(idle), "expire": seconds_of(expire), "move": move}
        queue, job_options = split_options(options)
        return self._open_session(device, seconds, rules | {"queue": queue}, job_options)

    def book(
        self,
        device: str,
        seconds: Seconds,
        *,
        at: datetime | None = None,
        expire: Seconds = 60,
        **options: Unpack[BookingOptions],
    ) -> Session:
        """Books the next free window, or the one that starts ``at``. Raises DeviceError if it is refused.

        The session keeps that one window to its end, used or not. After a device fault it takes back
        what is left of it.
        """
        rules = booking_rules(at, expire)
        session = self._open_session(device, seconds, rules, options)
        try:
            session.hold()
        except (DeviceError, KeyboardInterrupt):
            session.cancel()
            raise
        return session

    def book_together(
        self,
        devices: Sequence[str],
        seconds: Seconds,
        *,
        at: datetime | None = None,
        expire: Seconds = 60,
        **options: Unpack[BookingOptions],
    ) -> Together:
        """Books several devices for the same time, all or none, and returns a session like ``book``'s for each."""
        if isinstance(devices, str) or not devices:
            raise ValueError("book_together takes a list of devices, such as ['alpha/q0', 'analog']")
        rules = booking_rules(at, expire)
        rules["together"] = [self._target(name) for name in devices]
        sessions = Together(self._open_sessions(seconds, rules, options))
        with ExitStack() as on_failure:
            on_failure.enter_context(sessions)
            sessions[0].hold()
            on_failure.pop_all()
        return sessions

    def _open_session(
        self, device: str, seconds: Seconds, rules: Mapping[str, object], options: BookingOptions
    ) -> Session:
        return self._open_sessions(seconds, {**self._target(device), **rules}, options)[0]

    def _target(self, device: str) -> dict[str, str]:
        return {"device": device, "domain": device if device in ("quantum", "analog") else self.device(device).domain}

    def _open_sessions(self, seconds: Seconds, rules: Mapping[str, object], options: BookingOptions) -> list[Session]:
        if seconds_of(seconds) == 0:
            raise ValueError("a window needs more than 0 seconds")
        room = int(((options.get("memory_mib") or _DEFAULT_MEMORY_MIB) << 20) * _QUEUE_SHARE)
        args, job_options = {"seconds": seconds_of(seconds), "room": room, "move": False, **rules}, options.copy()
        if job_options.pop("retry_unknown", False):
            args["retry_unknown"] = True
        return self._start_sessions(args, job_options)

    def _start_sessions(self, args: Json, options: JobOptions) -> list[Session]:
        """Returns one for each device that the arguments of session.star ask for."""
        args = args | {WHOLE_BATCHES: True, KEEPS_TIME: True}
        source = "\n".join(files(__package__).joinpath(name).read_text(encoding="utf-8") for name in _SESSION_FILES)
        job, counted = self._submit(_SESSION_PROGRAM, source, args, None, options), (os.getpid(), count(1))
        sessions = [Session(self._transport, job, args, key) for key in range(len(args.get("together", [args])))]
        for session in sessions:
            session._mark_used()._counted = counted
        return sessions

    def attach(self, id: int, position: int | None = None) -> Session:
        """Finds a session again, to go on with it or to read its batches.

        Devices that were booked together share an id. To run on one, give its ``position`` in their list.
        """
        job = self._transport.call("GetJob", {"job": id})["job"]
        args = json.loads(job.get("spec", {}).get("argsJson") or "{}")
        return self._attach(self._job_type(self._transport, Status._parse(job)), args, position)

    def _attach(self, job: Job, args: Json, position: int | None) -> Session:
        return Session(self._transport, job, args, position, reattached=True)

    def batch(self, id: str) -> Batch:
        """Finds a batch again, finished or not."""
        parts = re.fullmatch(r"([0-9]+)-([0-9a-f]+)", id)
        if not parts:
            raise ValueError(f"{id!r} is not the id of a batch, which looks like '12-9f3c0d1e5a7b'")
        return self.attach(int(parts[1]))._named_batch(int(parts[2], 16))

    def devices(self) -> list[Device]:
        return [Device._parse(device) for device in self._transport.call("ListDevices", {}).get("devices", ())]

    def describe(self, device: str) -> DeviceTarget:
        """Asks a device's agent for its native gates, coupling map and durations."""
        return DeviceTarget._parse(self._transport.call("DescribeDevice", {"device": device}, 10).get("target", {}))

    def device(self, name: str) -> Device:
        devices = {device.name: device for device in self.devices()}
        if name not in devices:
            raise NotFound("not_found", f"there is no device {name!r}; Client.devices() lists them")
        return devices[name]

    def reservations(self, *, device: str = "", job: int = 0) -> list[Reservation]:
        """Reads the calendar, maintenance included, up to 10,000 entries."""
        response = self._transport.call("ListReservations", {"device": device, "job": job, "limit": _LARGEST_PAGE})
        return [Reservation._parse(entry) for entry in response.get("reservations", ())]

    def usage(self) -> dict[str, Usage]:
        """Reads the quotas of the caller's projects, by name. A project without a quota is not listed."""
        listed = map(Usage._parse, self._transport.call("ListUsage", {}).get("usage", ()))
        return {usage.project: usage for usage in listed}

    def shares(self) -> list[Share]:
        """Reads recent use against share, for each of the caller's projects and then its researchers."""
        return [fill(Share, each | each["use"]) for each in self._transport.call("ListShares", {}).get("shares", ())]

    def faults(self, *, job: int = 0) -> Iterator[Fault]:
        """Yields faults, or those whose scope names a job, newest first."""
        return map(Fault._parse, self._pages("ListFaults", "faults", {"job": job}))

    def whatif(self, fault: int, *, through_epoch: int = 0) -> Counterfactual:
        """Replays the grid without a fault, and lists the jobs that would have run differently."""
        request = {"fault": fault, "throughEpoch": through_epoch}
        return fill(Counterfactual, result_of(self._transport, "WhatIf", request, "counterfactual"))

    def _pages(self, method: str, field: str, request: Json) -> Iterator[Json]:
        before = 0
        while page := self._transport.call(method, request | {"before": before, "limit": _PAGE}).get(field):
            yield from page
            before = page[-1]["id"]
