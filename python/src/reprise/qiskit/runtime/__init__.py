"""Stands in for ``qiskit_ibm_runtime``, so that a program changes only its imports."""

import sys
from typing import NoReturn

from .backend import IBMBackend
from .codec import RuntimeDecoder, RuntimeEncoder
from .exceptions import (
    IBMError,
    IBMInputValueError,
    IBMRuntimeError,
    RuntimeInvalidStateError,
    RuntimeJobFailureError,
    RuntimeJobMaxTimeoutError,
    RuntimeJobNotFound,
    RuntimeJobTimeoutError,
)
from .job import RuntimeJobV2
from .options import EstimatorOptions, SamplerOptions
from .primitives import EstimatorV2, SamplerV2
from .service import QiskitRuntimeService
from .session import Batch, Session

Estimator, Sampler, IBMQuantumComputeService = EstimatorV2, SamplerV2, QiskitRuntimeService

__all__ = [
    "Batch",
    "Estimator",
    "EstimatorOptions",
    "EstimatorV2",
    "IBMBackend",
    "IBMError",
    "IBMInputValueError",
    "IBMQuantumComputeService",
    "IBMRuntimeError",
    "QiskitRuntimeService",
    "RuntimeDecoder",
    "RuntimeEncoder",
    "RuntimeInvalidStateError",
    "RuntimeJobFailureError",
    "RuntimeJobMaxTimeoutError",
    "RuntimeJobNotFound",
    "RuntimeJobTimeoutError",
    "RuntimeJobV2",
    "Sampler",
    "SamplerOptions",
    "SamplerV2",
    "Session",
]

# IBM's names for these modules.
_MODULES = {"ibm_backend": "backend", "options_models": "options", "runtime_job_v2": "job", "batch": "session"}
sys.modules |= {f"{__name__}.{theirs}": sys.modules[f"{__name__}.{ours}"] for theirs, ours in _MODULES.items()}

_LACKING = ("Calibrator", "Executor", "NoiseLearner", "Options", "QuantumProgram", "RuntimeOptions")


def __getattr__(name: str) -> NoReturn:
    if name.startswith(_LACKING):
        raise ImportError(f"Reprise has no {name}; use SamplerV2 or EstimatorV2, and their options")
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
