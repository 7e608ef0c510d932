"""Reprise as a Qiskit backend. Needs Qiskit 2."""

from .backend import RepriseBackend, get_backend
from .job import RepriseJob
from .options import EstimatorOptions, SamplerOptions
from .primitives import Estimator, PrimitiveJob, Sampler
from .results import EstimatorResult

__all__ = [
    "Estimator",
    "EstimatorOptions",
    "EstimatorResult",
    "PrimitiveJob",
    "RepriseBackend",
    "RepriseJob",
    "Sampler",
    "SamplerOptions",
    "get_backend",
]
