"""Speaks the Connect protocol in JSON, and fails over between journal nodes.

Everything sent through here must be safe to repeat, since a request that failed may have been saved.
"""

import hashlib
import json
import logging
import math
import random
import ssl
import struct
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import replace
from typing import IO
from urllib.parse import urlencode

import httpcore
import httpx

from . import _http
from ._credentials import NO_TOKEN, Withheld, remember
from ._fork import PerProcess
from ._pickling import Portable, Recipe
from ._pipes import Pipes
from ._wire import Deadline, Json, parse_json, plain
from .config import Config
from .errors import ApiError, ConfigError, NotFound, Unavailable

_FRAME_HEADER = struct.Struct(">BI")
_END_OF_STREAM = 2
_TRANSIENT_CODES = frozenset({"unavailable", "aborted", "deadline_exceeded", "canceled"})
# In the order of their numbers, from 1.
_CODES = (
    *("canceled", "unknown", "invalid_argument", "deadline_exceeded", "not_found", "already_exists"),
    *("permission_denied", "resource_exhausted", "failed_precondition", "aborted", "out_of_range", "unimplemented"),
    *("internal", "unavailable", "data_loss", "unauthenticated"),
)
# A healthy node answers in milliseconds, so a silent one is soon left. The wait doubles with each
# round of silence, so that a slow cluster still gets to finish.
_FIRST_PATIENCE_S, _MOST_DOUBLINGS = 2.0, 5
# A client that never gives up says that it waits, once a call has failed for this long.
_TELL_AFTER_S = 10.0
# A call gets this long even if its caller has no time left, so that a timeout of 0 still looks once.
_LEAST_TIME_S = 1.0
_MIN_PAUSE_S, _MAX_PAUSE_S = 0.005, 0.25
# A refusal is mostly the leader's, which every node repeats. Now and then another is tried, as one may lack room.
_REFUSALS_TO_LEAVE = 4
# A reading of the cluster's time is of use for this long. The slack keeps a message from waiting for a lane behind it.
_READING_LIFE_S, _EPOCH_SLACK = 60, 500
# A node may wait this long for another that has a piece of a file.
_PIECE_S = 2.0


class Transient(Exception):
    """The same request may yet succeed, here or at another node."""

    def __init__(self, message: str, pause_s: float | None = None) -> None:
        super().__init__(message)
        self.pause_s = pause_s


class NoRoom(Transient):
    """A submission has to wait until the workers have room. The cluster is well, so that has no limit."""


class Recovered(ApiError):
    """The cluster's history may have gone back since the caller last knew it."""


RETRYABLE = (Transient, httpx.TransportError)


class Transport(PerProcess, Portable):
    """The connections of one client. It is safe for concurrent use, and a forked child opens its own."""

    def __init__(self, config: Config, user: str | None, retry_for_s: float, recovery: int = 0) -> None:
        try:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls.load_verify_locations(cadata=config.ca)
        except (ssl.SSLError, ValueError, TypeError) as error:
            raise ConfigError(f'"ca" is not a PEM certificate ({error}); copy client.json again') from error
        headers = {b"Authorization": f"Bearer {config.bearer}".encode(), b"Accept-Encoding": b"identity"}
        if user is not None:
            headers[b"Reprise-User"] = user.encode()
        remember(config)
        self._tls, self._headers = tls, headers
        self._config, self._user, self._shared = config, user, False
        self.endpoints = config.endpoints
        self.retry_for_s = retry_for_s
        self.preferred = 0
        self.reached = False
        self.recovery = recovery
        """Rises when the cluster recovers from a lost majority. Its history may then have gone back."""
        self._topology_version, self._growth = 0, config.growth
        self._now, self._heard_at = (0, ""), 0.0
        super().__init__()

    def _enter_process(self) -> None:
        self._opening = threading.Lock()
        self._pool: httpx.Client | None = None
        self._pipes = Pipes(self._tls, self._headers)

    def _recipe(self) -> Recipe:
        config = replace(self._config, endpoints=self.endpoints, growth=self._growth)
        return Transport, (Withheld(**vars(config)), self._user, self.retry_for_s, self.recovery)

    @property
    def _spent(self) -> bool:
        return self.closed

    def _arrived(self) -> None:
        self._shared = True

    @property
    def _http(self) -> httpx.Client:
        # Python 3.11's cached_property has one lock for the class, which a child may inherit held.
        with self._opening:
            if self._pool is None:
                self._pool = _http.client(self._tls, self._headers)
            return self._pool

    def close(self) -> None:
        if not self._shared:  # or else a pool's next task has the same one
            self._http.close()
            self._pipes.close()

    @property
    def closed(self) -> bool:
        return self._pool is not None and self._pool.is_closed

    def call(
        self,
        method: str,
        request: Json,
        takes_s: float = 0,
        headers: Mapping[str, str] | None = None,
        deadline: Deadline | None = None,
        recovery: int | None = None,
    ) -> Json:
        """Makes a unary call, for which a healthy node may need ``takes_s`` seconds.

        It raises TimeoutError in place of trying again after the ``deadline``, and ApiError after another ``recovery``.
        """
        body, attempts = _encode(request), Attempts(self, takes_s, deadline)
        headers = {"Content-Type": "application/json", **(headers or {})}
        while True:
            try:
                if method == "Send" and recovery == self.recovery and (sent := self._pipe(body, attempts)):
                    return sent
                with self._post(method, headers, body, attempts, recovery) as response:
                    answer: Json = json.loads(response.read())
                    return answer
            except ApiError as error:
                error._repeated = attempts.in_doubt
                raise
            except RETRYABLE as error:
                attempts.in_doubt |= not isinstance(error.__cause__, httpcore.ConnectError | httpcore.ConnectTimeout)
                attempts.failed(error)

    def _pipe(self, send: bytes, attempts: "Attempts") -> Json | None:
        """Returns None if the call is to be made alone."""
        if self.closed:
            return None
        result = self._pipes.send(attempts.endpoint, self.recovery, self._growth, send, attempts.timeout.read)
        attempts.in_doubt |= "broken" in result
        if code := result.get("code"):
            error = {"code": _CODES[code - 1], "message": result.get("error", "")}
            raise _refusal(error, result.get("headers", {}).get("Retry-After-Ms"))
        return result.get("sent")

    def check_history(self, recovery: int, advice: str) -> None:
        """Raises ApiError if what was learnt since that recovery may no longer hold."""
        if recovery != self.recovery:
            raise Recovered("data_loss", f"the cluster was recovered, and may have lost its latest inputs; {advice}")

    def recently(self) -> tuple[int, str]:
        """Returns a recent epoch and time, by which the cluster can tell new requests from late retries."""
        if abs(time.time() - self._heard_at) > _READING_LIFE_S:  # The monotonic clock stops while a laptop sleeps.
            self.call("WhoAmI", {})
        return self._now

    def stream(
        self,
        method: str,
        request: Callable[[], Json],
        takes_s: float,
        resumes: bool = True,
        deadline: Deadline | None = None,
        recovery: int | None = None,
    ) -> Iterator[Json]:
        """Yields a stream's responses. Whenever it breaks, ``request`` says where to go on.

        A stream that starts over, or resumes where it did before, earns only a few more attempts by what it sends.
        """
        attempts, restarts = Attempts(self, takes_s, deadline), 0
        asked: Json | None = None
        while True:
            began, before, asked = False, asked, request()
            if resumes and asked != before:
                restarts = 0
            try:
                with self.open_stream(method, asked, attempts, recovery) as response:
                    pool = self._http
                    for message in read_frames(response):
                        began = True
                        yield message
                        if self._http is not pool:
                            attempts.progressed()
                            raise Transient("the stream is the parent process's")
                        if restarts <= len(self.endpoints):
                            attempts.progressed()
                return
            except RETRYABLE as error:
                restarts += began
                attempts.failed(error)

    def download(self, job: int, sha256: str, file: IO[bytes], recovery: int) -> None:
        """Writes a job's file, and checks its hash. If a node fails, another goes on from where it was."""
        attempts, digest, written = Attempts(self, _PIECE_S), hashlib.sha256(), 0
        while True:
            try:
                path = "reprise.v1.Files?" + urlencode({"job": job, "sha256": sha256, "offset": written})
                with self._open("GET", path, {}, b"", attempts, recovery) as response:
                    for chunk in response.iter_raw():
                        digest.update(chunk)
                        written += file.write(chunk)
                        attempts.progressed()
                break
            except RETRYABLE as error:
                attempts.failed(error)
        if digest.hexdigest() != sha256:
            raise ApiError("data_loss", f"what came as job {job}'s file {sha256} has another hash")

    @contextmanager
    def open_stream(
        self, method: str, request: Json, attempts: "Attempts", recovery: int | None = None
    ) -> Iterator[httpx.Response]:
        body = _encode(request)
        headers = {"Content-Type": "application/connect+json"}
        with self._post(method, headers, _FRAME_HEADER.pack(0, len(body)) + body, attempts, recovery) as got:
            yield got

    def _post(
        self, method: str, headers: Mapping[str, str], body: bytes, attempts: "Attempts", recovery: int | None
    ) -> AbstractContextManager[httpx.Response]:
        return self._open("POST", f"reprise.v1.RepriseService/{method}", headers, body, attempts, recovery)

    @contextmanager
    def _open(
        self, verb: str, path: str, headers: Mapping[str, str], body: bytes, attempts: "Attempts", recovery: int | None
    ) -> Iterator[httpx.Response]:
        if self._config.token == NO_TOKEN:
            advice = "set REPRISE_CONFIG to the client.json that it was made with, or connect and find it by its id"
            raise ConfigError(f"this object came from a pickle, which holds no token; {advice}")
        url = f"{attempts.endpoint.rstrip('/')}/{path}"
        if self._growth:
            headers = {**headers, "Reprise-Growth": self._growth}
        # A node of another history then does nothing. A job's id from an earlier one would pass for one of the latest.
        named = self.recovery if recovery is None else recovery
        if named or recovery is not None:
            headers = {**headers, "Reprise-Recovery": str(named)}
        with self._http.stream(verb, url, content=body, headers=headers, timeout=attempts.timeout) as response:
            self.reached = True
            epoch, _, now = response.headers.get("Reprise-Now", "0").partition(" ")
            # A node that has just started states no time, so the next request that needs one asks again.
            self._now, self._heard_at = (max(int(epoch) - _EPOCH_SLACK, 0), now), time.time() if now else 0.0
            said = int(response.headers.get("Reprise-Recovery", self.recovery))
            if said != self.recovery:  # Neither lineages nor the versions of their topologies have an order.
                self.recovery, self._topology_version = said, 0
            self._learn(response.headers.get("Reprise-Endpoints", "0"))
            self._growth = response.headers.get("Reprise-Growth", self._growth)
            if recovery is not None:
                self.check_history(recovery, "the job's records, read anew, show what it has")
            elif named and named != said:
                raise Transient("the cluster was recovered")
            if response.status_code != httpx.codes.OK:
                transient = NoRoom if "Reprise-No-Room" in response.headers else Transient
                raise _refusal(_error_of(response), response.headers.get("Retry-After-Ms"), transient)
            yield response

    def _learn(self, header: str) -> None:
        """Follows the cluster as its journal nodes are replaced. A client behind a proxy keeps to that."""
        version, *urls = header.split()
        if int(version) > self._topology_version:
            self._topology_version = int(version)
            if any(endpoint.rstrip("/") in urls for endpoint in self.endpoints):
                self.endpoints = tuple(urls)


class Attempts:
    """Chooses the node and the pace for each attempt of one call, and ends them in time."""

    def __init__(self, transport: Transport, takes_s: float, deadline: Deadline | None = None) -> None:
        self._transport = transport
        self._deadline = Deadline(None) if deadline is None else deadline.at_least(_LEAST_TIME_S)
        self._takes_s = takes_s
        self._node = transport.preferred
        self._told = False
        self.in_doubt = False
        """Says that one has failed, and may have taken effect."""
        self._untrusted: dict[str, str] = {}
        self.progressed()

    def progressed(self) -> None:
        self._failures = self._silences = self._refusals = 0
        self._began_at = time.monotonic()
        self._give_up_at = self._began_at + self._transport.retry_for_s + self._takes_s

    @property
    def endpoint(self) -> str:
        endpoints = self._transport.endpoints
        return endpoints[self._node % len(endpoints)]

    @property
    def timeout(self) -> httpx.Timeout:
        patience = _FIRST_PATIENCE_S * 2 ** min(self._silences // len(self._transport.endpoints), _MOST_DOUBLINGS)
        left = max(self._give_up_at - time.monotonic(), _MAX_PAUSE_S)
        patience = max(self._deadline.remaining(patience), _LEAST_TIME_S)
        return httpx.Timeout(min(patience, left), read=min(patience + self._takes_s, left))

    def failed(self, error: Exception) -> None:
        """Returns when it is time for the next attempt, or raises why there is none."""
        transport, nodes = self._transport, len(self._transport.endpoints)
        cause = f"{self.endpoint}: {error or type(error).__name__}"
        if _is_untrusted(error):  # One node may have missed a change of the authority.
            self._untrusted[self.endpoint] = cause
        never_reached = self._failures + 1 >= 2 * nodes and not transport.reached
        if len(self._untrusted) >= nodes or (self._untrusted and never_reached):
            cause = min(self._untrusted.values())
            raise ConfigError(f"{cause}; the configuration is another cluster's, or is out of date") from error
        if isinstance(error, NoRoom):
            self._tell(str(error))
            time.sleep(self._pause(error))
            self.progressed()
            return
        self._failures += 1
        self._silences += isinstance(error, httpx.TimeoutException)
        if transport.retry_for_s == math.inf:
            if never_reached or time.monotonic() - self._began_at > _TELL_AFTER_S + self._takes_s:
                self._tell(f"the cluster does not answer ({cause})")
        elif never_reached:
            advice = "start it with `reprise up`, or check REPRISE_CONFIG"
            raise Unavailable("unavailable", f"cannot reach the cluster ({cause}); {advice}") from None
        pause = self._pause(error)
        if time.monotonic() + pause >= self._give_up_at:
            advice = "`reprise cluster` shows what is unhealthy"
            raise Unavailable("unavailable", f"gave up after {transport.retry_for_s:g} s ({cause}); {advice}") from None
        refused = isinstance(error, Transient) and error.pause_s is not None
        self._refusals += refused
        if not refused or self._refusals % _REFUSALS_TO_LEAVE == 0:
            self._node = transport.preferred = (self._node + 1) % nodes
        if self._deadline.passed:
            raise TimeoutError(f"the cluster has not answered in time ({cause})") from None
        time.sleep(pause)

    def _tell(self, reason: str) -> None:
        if not self._told:
            logging.getLogger("reprise").warning("waiting, since %s", reason)
        self._told = True

    def _pause(self, error: Exception) -> float:
        if isinstance(error, Transient) and error.pause_s is not None:
            return error.pause_s * random.uniform(1, 1.5)
        beyond_first_round = self._failures - len(self._transport.endpoints)
        if beyond_first_round < 0:
            return 0
        return min(_MIN_PAUSE_S * (1 << min(beyond_first_round, 8)), _MAX_PAUSE_S) * random.uniform(0.5, 1)


def read_frames(response: httpx.Response) -> Iterator[Json]:
    """Yields the messages of a streaming response, and raises its error."""
    buffer, ended = bytearray(), False
    for chunk in response.iter_raw():
        buffer += chunk
        while len(buffer) >= _FRAME_HEADER.size:
            flags, size = _FRAME_HEADER.unpack_from(buffer)
            end = _FRAME_HEADER.size + size
            if len(buffer) < end:
                break
            message = parse_json(buffer[_FRAME_HEADER.size : end])
            del buffer[:end]
            if not flags & _END_OF_STREAM:
                yield message
            elif "error" in message:
                raise _refusal(message["error"], message.get("metadata", {}).get("Retry-After-Ms", [None])[0])
            else:
                # Reading on to the body's end lets the connection be used again.
                ended = True
    if not ended:
        raise Transient("the stream broke off")


def _encode(request: Json) -> bytes:
    return json.dumps(request, separators=(",", ":"), ensure_ascii=False, default=plain).encode()


def _error_of(response: httpx.Response) -> Json:
    with suppress(ValueError):
        match json.loads(response.read()):
            case {"code": str(code)} as error if code in _CODES:
                return dict(error)
    # A load balancer answered, or something that is no journal node.
    busy = response.is_server_error or response.status_code == httpx.codes.TOO_MANY_REQUESTS
    code = "unavailable" if busy else "unimplemented"
    return {"code": code, "message": f"HTTP {response.status_code} from {response.url}"}


def _refusal(error: Json, retry_after_ms: str | None, transient: type[Transient] = Transient) -> Exception:
    code = error.get("code", "unknown")
    message = str(error.get("message", code))
    if retry_after_ms is not None:
        return transient(message, int(retry_after_ms) / 1000)
    if code in _TRANSIENT_CODES:
        return Transient(message)
    return NotFound(code, message) if code == "not_found" else ApiError(code, message)


def _is_untrusted(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None
