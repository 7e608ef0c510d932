"""The primitives' options, under the names that IBM's have. A value that cannot be honoured is refused as it is set."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, is_dataclass
from numbers import Integral, Real
from typing import Any, Literal, Self

import numpy as np

from .._script import edition
from .errors import CannotRun
from .extrapolation import FACTORS_NEEDED

# One twirl averages nothing, and has no spread from which to tell its error.
_LEAST_TWIRLS = 2
STRATEGIES = ("active", "active-accum", "active-circuit", "all")


def _option(default: object, accepts: Callable[[Any], object], advice: str) -> Any:
    return field(default=default, metadata={"accepts": accepts, "advice": advice})


def _one_of(default: object, *others: object, why: str = "") -> Any:
    allowed = (default, *others)
    return _option(default, lambda value: value in allowed, why or f"give one of {', '.join(map(repr, allowed))}")


def _count(default: object, least: int = 1) -> Any:
    def accepts(value: object) -> bool:
        return (
            int(value) >= least if isinstance(value, Integral) else isinstance(value, str | None) and value == default
        )

    return _option(default, accepts, f"give a whole number of {least} or more")


def _are_numbers(values: object, least: float) -> bool:
    if not (isinstance(values, tuple) and all(isinstance(each, Real) for each in values)):
        return False
    return 0 < len(values) == len(set(values)) and all(least <= each < math.inf for each in values)


def _are_extrapolators(value: object) -> bool:
    names = value if isinstance(value, tuple) else (value,)
    return bool(names) and all(isinstance(name, str) and name in FACTORS_NEEDED for name in names)


@dataclass
class _Group:
    def __setattr__(self, name: str, value: Any) -> None:
        known = self.__dataclass_fields__
        if name not in known:
            raise CannotRun(f"{type(self).__name__} has no option {name!r}; it has {', '.join(known)}")
        if isinstance(group := known[name].default_factory, type) and issubclass(group, _Group):
            value = group.of(value)
        else:
            value = value.tolist() if isinstance(value, np.ndarray | np.generic) else value
            value = tuple(value) if isinstance(value, list | range) else value
            if not known[name].metadata["accepts"](value):
                if "is_newer" in known[name].metadata:
                    edition.explain(name)
                raise CannotRun(f"{type(self).__name__}.{name} cannot be {value!r}; {known[name].metadata['advice']}")
        super().__setattr__(name, value)

    @classmethod
    def of(cls, given: object) -> Self:
        """Copies a dict of options, or a group of them."""
        given = vars(given) if is_dataclass(given) else {} if given is None else given
        if not isinstance(given, Mapping):
            raise CannotRun(f"{cls.__name__} cannot be {given!r}; give a dict")
        group = cls()
        group.update(**given)
        return group

    def update(self, **options: Any) -> None:
        """Sets several options. A dict changes only those of its group that it names."""
        for name, value in options.items():
            if isinstance(group := getattr(self, name, None), _Group) and isinstance(value, Mapping):
                group.update(**value)
            else:
                setattr(self, name, value)


def _lacking(default: object, advice: str) -> Any:
    return _one_of(default, why=f"Reprise does not do that, so {advice}")


def _newer(option: Any, advice: str) -> Any:
    """A script that began when the option was refused must be refused again."""
    if not edition.is_before(2):
        return option
    return field(default=option.default, metadata=_lacking(option.default, advice).metadata | {"is_newer": True})


_USE_FOLDING = "use zne_mitigation with gate folding"
_USE_AER = "use Aer, or have an operator tune a simulated device"


@dataclass
class ZneOptions(_Group):
    amplifier: str = _one_of("gate_folding", "gate_folding_front", "gate_folding_back")
    noise_factors: Sequence[float] = _option(
        (1, 3, 5), lambda value: _are_numbers(value, 1), "give a list of different numbers, each 1 or more"
    )
    extrapolator: str | Sequence[str] = _option(
        ("exponential", "linear"), _are_extrapolators, f"give one or more of {', '.join(FACTORS_NEEDED)}"
    )
    extrapolated_noise_factors: Sequence[float] | None = _option(
        None, lambda value: value is None or _are_numbers(value, 0), "give a list of different numbers, each 0 or more"
    )


@dataclass
class MeasureNoiseLearningOptions(_Group):
    num_randomizations: int = _count(32, _LEAST_TWIRLS)
    shots_per_randomization: int | Literal["auto"] = _count("auto")


@dataclass
class PecOptions(_Group):
    max_overhead: None = _lacking(None, _USE_FOLDING)
    noise_gain: None = _lacking(None, _USE_FOLDING)


@dataclass
class LayerNoiseLearningOptions(_Group):
    max_layers_to_learn: None = _lacking(None, _USE_FOLDING)
    num_randomizations: None = _lacking(None, _USE_FOLDING)
    shots_per_randomization: None = _lacking(None, _USE_FOLDING)
    layer_pair_depths: None = _lacking(None, _USE_FOLDING)


@dataclass
class ResilienceOptions(_Group):
    """A switch that is None follows ``resilience_level``."""

    measure_mitigation: bool | None = _one_of(None, True, False)
    measure_noise_learning: MeasureNoiseLearningOptions = field(default_factory=MeasureNoiseLearningOptions)
    zne_mitigation: bool | None = _one_of(None, True, False)
    zne: ZneOptions = field(default_factory=ZneOptions)
    pec_mitigation: bool = _lacking(False, _USE_FOLDING)
    pec: PecOptions = field(default_factory=PecOptions)
    layer_noise_learning: LayerNoiseLearningOptions = field(default_factory=LayerNoiseLearningOptions)
    layer_noise_model: None = _lacking(None, _USE_FOLDING)


@dataclass
class TwirlingOptions(_Group):
    """A switch that is None follows ``resilience_level``."""

    enable_gates: bool | None = _one_of(None, True, False)
    enable_measure: bool | None = _one_of(None, True, False)
    num_randomizations: int | Literal["auto"] = _count("auto", _LEAST_TWIRLS)
    shots_per_randomization: int | Literal["auto"] = _count("auto")
    strategy: str = _one_of(*STRATEGIES)


@dataclass
class SamplerTwirlingOptions(TwirlingOptions):
    enable_gates: bool | None = _newer(
        _one_of(False, True, None), "twirl the circuit with Qiskit's pauli_twirl_2q_gates"
    )
    enable_measure: bool | None = _newer(_one_of(False, True, None), "use the Estimator, which does")
    num_randomizations: int | Literal["auto"] = _count("auto")


@dataclass
class DynamicalDecouplingOptions(_Group):
    enable: bool = _newer(_one_of(False, True), "add the pulses with Qiskit's PadDynamicalDecoupling pass")
    sequence_type: str = _one_of("XX", "XpXm", "XY4")
    extra_slack_distribution: str = _one_of("middle", "edges")
    scheduling_method: str = _one_of("alap", "asap")
    skip_reset_qubits: bool = _one_of(False, True)


@dataclass
class ExecutionOptions(_Group):
    init_qubits: bool = _one_of(True, why="every shot starts from zeros")
    rep_delay: None = _one_of(None, why="the device's provider sets the delay between shots")
    meas_type: str = _one_of("classified", why="devices give only bits")


@dataclass
class EnvironmentOptions(_Group):
    job_tags: Sequence[str] | None = _option(
        None,
        lambda tags: tags is None or (isinstance(tags, tuple) and all(isinstance(each, str) for each in tags)),
        "give a list of texts",
    )
    log_level: str = _one_of("WARNING", why="a job's log has everything; read it with `reprise logs`")
    private: bool = _one_of(False, None, why="the journal keeps every job, which only you and operators can read")


@dataclass
class SimulatorOptions(_Group):
    seed_simulator: int | None = _one_of(None, why="a device cannot be seeded; retrieve_job gives the same shots again")
    noise_model: None = _lacking(None, _USE_AER)
    coupling_map: None = _lacking(None, _USE_AER)
    basis_gates: None = _lacking(None, _USE_AER)


@dataclass
class PrimitiveOptions(_Group):
    max_execution_time: float | None = _newer(
        _option(None, lambda it: it is None or (_are_numbers((it,), 0) and it > 0), "give seconds, more than 0"),
        "give result() a timeout, and then cancel the job",
    )
    dynamical_decoupling: DynamicalDecouplingOptions = field(default_factory=DynamicalDecouplingOptions)
    execution: ExecutionOptions = field(default_factory=ExecutionOptions)
    environment: EnvironmentOptions = field(default_factory=EnvironmentOptions)
    simulator: SimulatorOptions = field(default_factory=SimulatorOptions)
    experimental: None = _one_of(None, {}, why="Reprise has no experimental options")


@dataclass
class SamplerOptions(PrimitiveOptions):
    default_shots: int = _count(1024)
    twirling: SamplerTwirlingOptions = field(default_factory=SamplerTwirlingOptions)


@dataclass
class EstimatorOptions(PrimitiveOptions):
    default_precision: float = _option(
        1 / 64, lambda value: _are_numbers((value,), 0) and value > 0, "a device needs one above 0"
    )
    default_shots: int | None = _count(None)
    # Level 1 removes the bias of readout, and level 2 most of that of gates. It is 0, as they take more shots and
    # widen the error bars: raise it once the bias exceeds those (journal/mitigation.md).
    resilience_level: int = _one_of(0, 1, 2)
    seed_estimator: int | None = _option(
        None, lambda seed: seed is None or (isinstance(seed, int) and seed >= 0), "give a whole number of 0 or more"
    )
    resilience: ResilienceOptions = field(default_factory=ResilienceOptions)
    twirling: TwirlingOptions = field(default_factory=TwirlingOptions)


@dataclass(frozen=True)
class Mitigation:
    """The options that say how shots become estimates, with none left open. A pub's plan holds them."""

    measure_mitigation: bool = False
    zne_mitigation: bool = False
    noise_factors: Sequence[float] = (1.0,)
    extrapolator: Sequence[str] = ()
    extrapolated_noise_factors: Sequence[float] = ()

    @classmethod
    def of(cls, options: EstimatorOptions) -> Self:
        resilience, zne = options.resilience, options.resilience.zne
        readout = switched(resilience.measure_mitigation, options.resilience_level >= 1)
        if not switched(resilience.zne_mitigation, options.resilience_level >= 2):
            return cls(readout)
        factors = [float(each) for each in zne.noise_factors]
        names = [zne.extrapolator] if isinstance(zne.extrapolator, str) else zne.extrapolator
        for name in names:
            if len(factors) < FACTORS_NEEDED[name]:
                raise CannotRun(f"the extrapolator {name} needs {FACTORS_NEEDED[name]} noise_factors or more")
        shown = [float(each) for each in zne.extrapolated_noise_factors or (0, *factors)]
        return cls(readout, True, factors, names, shown)

    def changed(self, changes: Mapping[str, Any], ran: "Mitigation") -> Self:
        """A ``resilience_level`` decides each switch that the changes do not name. ``ran`` is the run's own."""
        options = EstimatorOptions()
        if "resilience_level" not in changes:
            options.resilience.update(measure_mitigation=self.measure_mitigation, zne_mitigation=self.zne_mitigation)
        fits = ("noise_factors", "extrapolator", "extrapolated_noise_factors")
        if (last := self if self.zne_mitigation else ran).zne_mitigation:
            options.resilience.zne.update(**{name: getattr(last, name) for name in fits})
        groups: dict[str, _Group] = {"resilience_level": options}
        groups |= {name: options.resilience.zne if name in fits else options.resilience for name in vars(self)}
        for name, value in changes.items():
            if name not in groups:
                raise CannotRun(f"{name} is no option of an analysis; it has calibration, {', '.join(groups)}")
            setattr(groups[name], name, value)
        changed = self.of(options)
        if not changed.zne_mitigation and (unused := changes.keys() & fits):
            raise CannotRun(f"{min(unused)} has no effect without zne_mitigation")
        return changed


def switched(switch: bool | None, otherwise: bool) -> bool:
    return otherwise if switch is None else bool(switch)
