"""The primitives' options, with IBM's defaults."""

from dataclasses import dataclass, field

from .. import options as own
from ..options import (
    DynamicalDecouplingOptions,
    EnvironmentOptions,
    LayerNoiseLearningOptions,
    MeasureNoiseLearningOptions,
    PecOptions,
    ZneOptions,
)

__all__ = [
    "DynamicalDecouplingOptions",
    "EnvironmentOptions",
    "EstimatorOptions",
    "ExecutionOptionsV2",
    "LayerNoiseLearningOptions",
    "MeasureNoiseLearningOptions",
    "PecOptions",
    "ResilienceOptionsV2",
    "SamplerExecutionOptionsV2",
    "SamplerOptions",
    "SimulatorOptions",
    "TwirlingOptions",
    "ZneOptions",
]

ExecutionOptionsV2 = SamplerExecutionOptionsV2 = own.ExecutionOptions
ResilienceOptionsV2 = own.ResilienceOptions


@dataclass
class TwirlingOptions(own.SamplerTwirlingOptions):
    """A switch that is None is off in a sampler, and follows ``resilience_level`` in an estimator."""

    enable_gates: bool | None = own._one_of(None, True, False)
    enable_measure: bool | None = own._one_of(None, True, False)
    strategy: str = own._one_of("active-accum", "active", "active-circuit", "all")


@dataclass
class SimulatorOptions(own.SimulatorOptions):
    """Only a backend that computes in this process can be seeded."""

    seed_simulator: int | None = own._count(None, 0)


@dataclass
class SamplerOptions(own.SamplerOptions):
    simulator: SimulatorOptions = field(default_factory=SimulatorOptions)
    default_shots: int = own._count(4096)
    twirling: TwirlingOptions = field(default_factory=TwirlingOptions)


@dataclass
class EstimatorOptions(own.EstimatorOptions):
    simulator: SimulatorOptions = field(default_factory=SimulatorOptions)
    resilience_level: int = own._one_of(1, 0, 2)
    twirling: TwirlingOptions = field(default_factory=TwirlingOptions)
