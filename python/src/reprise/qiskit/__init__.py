"""Reprise as a Qiskit backend. Needs Qiskit 2."""

from .backend import RepriseBackend, get_backend
from .job import RepriseJob

__all__ = ["RepriseBackend", "RepriseJob", "get_backend"]
