"""Errors, under IBM's names."""

from qiskit.exceptions import QiskitError
from qiskit.providers import JobError

from ..errors import CannotRun, JobTimeout

# Reprise's other errors are Qiskit's too, so a program that catches IBM's most general one gets them all.
IBMError = QiskitError
IBMInputValueError = CannotRun
RuntimeJobTimeoutError = JobTimeout


class IBMRuntimeError(QiskitError):
    """A session or a job cannot do what was asked."""


class RuntimeJobFailureError(JobError):
    """A circuit of the job failed."""


class RuntimeJobNotFound(IBMRuntimeError):
    """There is no such job, or it has not been shared with you."""


class RuntimeInvalidStateError(IBMRuntimeError):
    """The job was cancelled, or has ended."""


class RuntimeJobMaxTimeoutError(IBMRuntimeError):
    """The job has used its ``max_execution_time``."""
