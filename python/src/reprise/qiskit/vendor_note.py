"""A note on disk of the vendor's job that a device has under way, since that job outlives a crash of this process."""

import hashlib
import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from qiskit.providers import BackendV2, JobV1

from ..errors import RepriseError
from .vendor_errors import is_missing, patiently

# Any error may be an outage, but may also be how a vendor denies an old job. This counts from the job's start.
_DOUBTED_FOR_S = 3600
_log = logging.getLogger("reprise.provider")


def _home() -> Path:
    """A service's user may have none."""
    try:
        return Path.home()
    except RuntimeError:
        return Path()


class JobNote:
    """``device`` tells it from every other on this machine. It does nothing for a backend that finds no job by id."""

    def __init__(self, device: str, backend: BackendV2) -> None:
        state = os.environ.get("XDG_STATE_HOME") or _home() / ".local/state"
        self._path = Path(state, "reprise", "vendor-jobs", hashlib.sha256(os.fsencode(device)).hexdigest()[:32])
        self._retrieve: Callable[[str], JobV1] | None = None
        with suppress(Exception):
            self._retrieve = getattr(backend, "retrieve_job", None) or backend.service.job

    def write(self, job: JobV1) -> None:
        if not self._retrieve:
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("w") as file:
                print(job.job_id(), end="", file=file, flush=True)
                os.fsync(file)
        except Exception as error:  # The job is under way, and has to be awaited whatever happens.
            _log.warning("cannot note a vendor's job, which would go on after a crash; set XDG_STATE_HOME: %s", error)

    def left(self) -> JobV1 | None:
        """Returns the job that nobody has seen end. Raises if that is recent, and the vendor gives no word of it."""
        job_id, age = "", 0.0
        with suppress(OSError):
            job_id, age = self._path.read_text(), time.time() - self._path.stat().st_mtime
        if not (job_id and (retrieve := self._retrieve)):
            return None
        _log.warning(
            "the vendor's job %s may still run, so no other starts; delete %s to forget it", job_id, self._path
        )
        try:
            job = patiently(lambda: _found(retrieve, job_id))
        except Exception as error:
            if age < _DOUBTED_FOR_S:
                raise RepriseError(
                    f"cannot ask the vendor about its job {job_id}, which may still run: {error}"
                ) from error
            job = None
        if job is None:
            _log.warning("the vendor no longer knows job %s", job_id)
            with suppress(OSError):
                if self._path.read_text() == job_id:  # Another process on this machine may hold the device.
                    self.clear()
        return job

    def clear(self) -> None:
        if self._retrieve:
            with suppress(OSError):
                self._path.unlink()


def _found(retrieve: Callable[[str], JobV1], job_id: str) -> JobV1 | None:
    try:
        if (job := retrieve(job_id)) is not None:
            with suppress(NotImplementedError):
                job.status()  # Retrieving may ask the vendor nothing.
        return job
    except Exception as error:
        if is_missing(error):
            return None
        raise
