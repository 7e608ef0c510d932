"""Errors that are both Qiskit's and this package's, so that either can be caught."""

from collections.abc import Iterator
from contextlib import contextmanager

from qiskit.exceptions import QiskitError
from qiskit.providers import JobError, JobTimeoutError
from qiskit.providers.exceptions import QiskitBackendNotFoundError

from .. import errors


class BackendNotFound(errors.NotFound, QiskitBackendNotFoundError):
    """There is no such quantum device."""


class JobNotFound(errors.NotFound, JobError):
    """There is no such job, or it is another researcher's."""


class JobTimeout(JobTimeoutError, TimeoutError):
    """The wait is over, and the work goes on."""


class CannotRun(QiskitError, ValueError):
    """A circuit or an option is one that no device takes."""


class Unavailable(errors.Unavailable, JobError):
    """Retries ran out."""


class Refused(errors.ApiError, JobError):
    """The cluster refused a request."""


class ConfigError(errors.ConfigError, QiskitError):
    """The client configuration is missing or wrong."""


class DeviceError(errors.DeviceError, JobError):
    """A booking failed."""


class JobEnded(errors.JobEnded, JobError):
    """The session's job is over."""


class RepriseError(errors.RepriseError, JobError):
    """Any other."""


_TWINS = (JobNotFound, Unavailable, Refused, ConfigError, DeviceError, JobEnded, RepriseError)


@contextmanager
def as_qiskit() -> Iterator[None]:
    """Raises each of the package's errors again as its twin here."""
    try:
        yield
    except QiskitError:
        raise
    except errors.RepriseError as error:
        kind = next(each for each in _TWINS if isinstance(error, each.__bases__[0]))
        twin = kind.__new__(kind, *error.args)
        twin.__dict__.update({"message": str(error)} | error.__dict__)
        raise twin.with_traceback(error.__traceback__) from error.__cause__
    except ValueError as error:
        raise CannotRun(str(error)) from error
