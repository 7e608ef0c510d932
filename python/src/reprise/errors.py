"""The errors that this package raises, besides ValueError, TypeError and TimeoutError."""

from .views import Status


class RepriseError(Exception):
    """The base of all the others. They skip ``super().__init__``, since Qiskit's would join their arguments."""


class ConfigError(RepriseError):
    """The client configuration is missing or wrong."""


class ApiError(RepriseError):
    """The cluster refused a request. ``code`` is the API's, such as ``invalid_argument``."""

    _repeated = False
    """Says that an earlier attempt of the same call may have reached the cluster."""

    def __init__(self, code: str, message: str) -> None:
        Exception.__init__(self, code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class NotFound(ApiError):
    """There is no such thing, or it is another researcher's."""


class Unavailable(ApiError):
    """Retries ran out. The request may or may not have been saved."""


class JobEnded(RepriseError):
    """The job is over, so what was waited for will never come."""

    def __init__(self, status: Status) -> None:
        Exception.__init__(self, status)
        self.status = status

    def __str__(self) -> str:
        cause = self.status.error or self.status.reason
        if self.status.mismatch is not None:
            doubt = (
                f"a faulty worker touched it (fault {self.status.mismatch}), so its results may be wrong; run it again"
            )
            cause = f"{cause}; {doubt}" if cause else doubt
        return f"job {self.status.id} has ended ({self.status.state})" + (f": {cause}" if cause else "")


class JobFailed(JobEnded):
    """The job was refused, or ended in any state but succeeded, or its status has a ``mismatch``."""


class DeviceError(RepriseError):
    """A booking or a command failed. ``error`` is what a program would see, such as ``quota``."""

    def __init__(self, what: str, error: str) -> None:
        Exception.__init__(self, what, error)
        self.error = error

    def __str__(self) -> str:
        advice = _ADVICE.get(self.error)
        return f"{self.args[0]}: {self.error}" + (f" ({advice})" if advice else "")


_ADVICE = {
    "quota": "the project has too little device time left; see Client.usage(), or book fewer seconds",
    "time_taken": "that time is booked or under maintenance; see Client.reservations()",
    "late": "the stated time has passed, or is less than 50 ms away",
    "no_such_device": "see Client.devices()",
    "window_ended": "the window closed first; book more seconds",
    "cancelled": "its batch was cancelled",
    "revoked": "a device fault took the window; see Client.faults()",
}
