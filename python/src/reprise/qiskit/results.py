"""Turns the outcomes of a primitive's job into its result."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import chain
from typing import Any

from qiskit.primitives import PrimitiveResult, PubResult

from .._wire import Json
from ..outcomes import Outcome
from .calibration import Calibration
from .errors import CannotRun
from .estimates import Estimates
from .job import origin, provenance_of_rows
from .options import Mitigation
from .readout import sampled
from .stacking import unstacked


@dataclass(frozen=True)
class Analysis:
    """All that a result is made from. It holds no connection."""

    job_id: str
    outcomes: list[Outcome]
    circuit_metadata: Sequence[Json]
    calibration: Calibration
    mitigation: Mitigation

    @property
    def _plans(self) -> list[Json]:
        plans: list[Json] = self.outcomes[0].label["pubs"]
        return plans

    def changed(self, calibration: "EstimatorResult | None", options: Mapping[str, Any]) -> "Analysis":
        if "registers" in self._plans[0]:
            raise CannotRun(f"job {self.job_id} is a sampler's, which has nothing to analyse")
        ran = Mitigation(**self._plans[0].get("mitigation", {}))
        if calibration is None:
            return replace(self, mitigation=self.mitigation.changed(options, ran))
        if not isinstance(calibration, EstimatorResult):
            raise TypeError(f"calibration is a {type(calibration).__name__}; give the result() of an estimator's job")
        mitigation = self.mitigation.changed({"measure_mitigation": True, **options}, ran)
        if not mitigation.measure_mitigation:
            raise CannotRun("a calibration has no effect without measure_mitigation")
        return replace(self, calibration=calibration._analysis.calibration, mitigation=mitigation)

    def result(self) -> PrimitiveResult:
        of_pub = defaultdict(list)
        for outcome in self.outcomes:
            of_pub[outcome.label["pub"]].append(outcome)
        samples = "registers" in self._plans[0]
        whole: Json = {"version": 2} | (provenance_of_rows if samples else origin)(self.outcomes)
        by_row = "share" in self.outcomes[0].label or "," in whole["device"]
        results = [
            sampled(plan, of_pub[n], by_row)
            if samples
            else Estimates(plan, of_pub[n], self.mitigation, self.calibration).result(by_row)
            for n, plan in enumerate(self._plans)
        ]
        for each, metadata in zip(results, self.circuit_metadata, strict=False):
            each.metadata["circuit_metadata"] = metadata
        parts = (
            unstacked(each, plan, of_pub[n]) if plan.get("stacked") else [each]
            for n, (each, plan) in enumerate(zip(results, self._plans, strict=True))
        )
        results = list(chain.from_iterable(parts))
        return PrimitiveResult(results, whole) if samples else EstimatorResult(results, whole, self)


class EstimatorResult(PrimitiveResult):
    """Keeps the raw ``outcomes`` of its job's commands."""

    def __init__(self, results: list[PubResult], metadata: Json, analysis: Analysis) -> None:
        super().__init__(results, metadata | {"job_id": analysis.job_id})
        self._analysis, self.outcomes = analysis, analysis.outcomes

    def reanalyse(self, *, calibration: "EstimatorResult | None" = None, **options: Any) -> PrimitiveResult:
        """Returns what the same shots give with another result's readout ``calibration``, or with other options.

        Those are ``resilience_level``, ``measure_mitigation``, ``zne_mitigation``, ``extrapolator``,
        ``extrapolated_noise_factors``, and any of the run's ``noise_factors``. It needs no cluster.
        """
        return self._analysis.changed(calibration, options).result()
