"""Reprise as a Cirq sampler. Needs Cirq 1.5, and no Qiskit."""

from .sampler import Result, Sampler

__all__ = ["Result", "Sampler"]
