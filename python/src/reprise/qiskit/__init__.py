"""Reprise as a Qiskit backend. Needs Qiskit 2."""

from .backend import RepriseBackend, get_backend
from .job import RepriseJob
from .primitives import Estimator, PrimitiveJob, Sampler

__all__ = ["Estimator", "PrimitiveJob", "RepriseBackend", "RepriseJob", "Sampler", "get_backend"]
