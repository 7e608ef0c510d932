"""Turns the outcomes of an estimator's pub into its result. measuring.py describes the labels.

Each term is corrected and extrapolated by itself. To first order an estimate is then a weighted sum of signs in each
circuit, the calibration among them. The spread of that sum over a circuit's shots includes its terms' covariances, and
circuits are independent, so their variances add.

Arrays have a column for each number reported of an estimate: the estimate itself and, if it is extrapolated, its value
at each noise factor, and then each extrapolator's curve.
"""

import math
import warnings
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import asdict

import numpy as np
from numpy.typing import NDArray
from qiskit.primitives import DataBin, PubResult

from .._wire import Json
from ..outcomes import Outcome
from .calibration import Calibration, Qubits
from .errors import CannotRun
from .extrapolation import Fit, fitted, linear_map
from .job import origin
from .options import Mitigation
from .readout import device_names
from .tally import Signs, Tally
from .template import Floats


class Estimates:
    """Those of one pub."""

    def __init__(self, plan: Json, outcomes: list[Outcome], mitigation: Mitigation, calibration: Calibration) -> None:
        self._plan, self._outcomes, self._how, self._calibration = plan, outcomes, mitigation, calibration
        self._shape = tuple(plan["shape"])
        factors = self._factors()
        self._reached = np.array(plan.get("reached", [1.0]), float)[factors]
        # A line fits any term, so it is the last resort.
        self._fits = [*mitigation.extrapolator, "linear"]
        curves = len(mitigation.extrapolator) * len(mitigation.extrapolated_noise_factors)
        self._values = np.zeros((math.prod(self._shape), 1 + mitigation.zne_mitigation * len(factors) + curves))
        self._variances = np.zeros((2, *self._values.shape))
        self._fitted_by = np.zeros((len(self._values), len(self._fits)), bool)
        self._against_scales: dict[tuple[int, ...], dict[Qubits, Floats]] = defaultdict(dict)
        """The slopes of the estimates at some places against the readout's scales."""
        groups: dict[int, dict[int, list[Outcome]]] = defaultdict(lambda: defaultdict(list))
        for n, outcome in enumerate(outcomes):
            groups[outcome.label.get("group", n)][outcome.label.get("factor", 0)].append(outcome)
        self._groups = [
            (group[0][0].label, [Tally(group[n], plan.get("twirls", 1)) for n in factors]) for group in groups.values()
        ]
        self._device_of = self._only_devices() if mitigation != Mitigation() else np.array([])
        for label, tallies in self._groups:
            self._add(label, tallies)
        if mitigation.measure_mitigation:
            self._add_calibrations_errors()

    def _factors(self) -> list[int]:
        """The numbers, among the run's noise factors, of those that are wanted."""
        if self._how.measure_mitigation and not self._plan["metadata"].get("twirling", {}).get("enable_measure"):
            raise CannotRun("readout can be corrected only in a run with measure_mitigation or twirling.enable_measure")
        if self._how.measure_mitigation and self._plan.get("routed"):
            raise CannotRun("the device may have moved this run's qubits; to correct readout, transpile for the device")
        ran = list(self._plan.get("mitigation", {}).get("noise_factors", [1.0]))
        if missing := [each for each in self._how.noise_factors if each not in ran]:
            raise CannotRun(f"the run took no shots at the noise factors {missing}; it has {ran}")
        return [ran.index(each) for each in self._how.noise_factors]

    def _devices(self) -> list[dict[str | None, None]]:
        """Those of each estimate, in order."""
        devices: list[dict[str | None, None]] = [{} for _ in self._values]
        for label, tallies in self._groups:
            offsets = _weights(label)
            for tally in tallies:
                for place, its in zip(tally.places.tolist(), map(dict.fromkeys, tally.devices), strict=True):
                    for offset in offsets:
                        devices[place + offset] |= its
        return devices

    def _only_devices(self) -> NDArray[np.str_]:
        devices = self._devices()
        if mixed := next((list(each) for each in devices if len(each) > 1), None):
            advice = "run it again, or use the job's reanalyse(resilience_level=0)"
            raise CannotRun(f"an estimate has shots from {mixed}, and mitigation needs one device; {advice}")
        return device_names(devices, [-1])

    def _add(self, label: Json, tallies: list[Tally]) -> None:
        """Adds the terms of one group. Arrays go by term, point, column and noise factor."""
        masks = [int(text, 16) for text, _ in label["terms"]]
        bits = [[n for n in range(mask.bit_length()) if mask >> n & 1] for mask in masks]
        signs, places = [[tally.signs(each)[:, None] for each in bits] for tally in tallies], tallies[0].places
        (values, slopes), chosen = self._extrapolated(tallies, signs)
        products: list[Qubits] = []
        if self._how.measure_mitigation:
            products = [tuple(label["qubits"][n - label["memory_slots"]] for n in each) for each in bits]
            # A fit scales as its data do, so the correction can follow it.
            scales = self._scales(products, label["qubits"], places)[..., None]
            values, slopes = values / scales, slopes / scales[..., None]
        for offset, weights in _weights(label).items():
            at = places + offset
            self._values[at] += sum(weight * values[term] for term, weight in weights)
            weights = [(term, weight) for term, weight in weights if masks[term]]
            for factor, tally in enumerate(tallies) if weights else ():
                shots = np.zeros((len(tally.point_of), values.shape[-1]))
                heaviest = np.zeros(values.shape[1:])
                for term, weight in weights:
                    slope = weight * slopes[term, :, :, factor]
                    shots += slope[tally.point_of] * signs[factor][term]
                    heaviest = np.maximum(heaviest, abs(slope))
                self._variances[:, at] += tally.variances(shots, heaviest)
            against = self._against_scales[tuple(at.tolist())] if products and weights else {}
            for term, weight in weights:
                self._fitted_by[at, chosen[term]] = True
                if products:
                    against[products[term]] = against.get(products[term], 0) - weight * values[term] / scales[term]

    def _extrapolated(self, tallies: list[Tally], signs: list[list[Signs]]) -> tuple[Fit, NDArray[np.intp]]:
        """Also returns the number of the first extrapolator that fits each term at each point."""
        of_factors = list(zip(tallies, signs, strict=True))
        means = np.concatenate([[tally.means(each) for each in its] for tally, its in of_factors], axis=-1)
        measured = linear_map(means, np.eye(len(tallies)))
        if not self._how.zne_mitigation:
            return measured, np.zeros(means.shape[:2], np.intp)
        variances = np.concatenate([[tally.variances(each)[0] for each in its] for tally, its in of_factors], axis=-1)
        at = np.array([0, *self._how.extrapolated_noise_factors])
        fits = [fitted(name, self._reached, means, np.sqrt(variances), at) for name in self._fits]
        chosen = np.argmax([np.isfinite(each.values[:, :, 0]) for each in fits], axis=0)

        def columns(of_fits: Sequence[Floats], of_measured: Floats) -> Floats:
            best = np.array([each[:, :, :1] for each in of_fits])[chosen, *np.indices(chosen.shape)]
            return np.concatenate([best, of_measured, *(each[:, :, 1:] for each in of_fits[:-1])], axis=2)

        return Fit(*map(columns, zip(*fits, strict=True), measured)), chosen

    def _scales(self, products: list[Qubits], qubits: list[int], places: NDArray[np.intp]) -> Floats:
        devices, of_point = np.unique(self._device_of[places], return_inverse=True)
        readouts = [self._calibration.readout(each, self._plan["physical"], qubits) for each in devices.tolist()]
        return np.array([[readout.scale(each) for readout in readouts] for each in products])[:, of_point]

    def _add_calibrations_errors(self) -> None:
        for device in np.unique(self._device_of).tolist():
            readout = self._calibration.readout(device, self._plan["physical"])
            for places, slopes in self._against_scales.items():
                if (own := self._device_of[list(places)] == device).any():
                    added = readout.variances({qubits: each[own] for qubits, each in slopes.items()})
                    self._variances[:, np.array(places)[own]] += added

    def result(self, by_row: bool) -> PubResult:
        """With ``by_row``, the metadata names each estimate's devices."""
        metadata = self._plan["metadata"] | origin(self._outcomes)
        if by_row:
            metadata["devices"] = device_names(self._devices(), self._shape)
        if "mitigation" in self._plan:
            metadata["resilience"] = asdict(self._how)
        devices = np.unique(self._device_of).tolist()
        if self._how.measure_mitigation:
            metadata["calibration"] = self._calibration.described(devices, self._plan["physical"])
        if self._how.zne_mitigation:
            metadata["resilience"]["zne"] = {"noise_factors": self._reached.tolist(), "extrapolator": self._used_fits()}
        for device in devices:
            self._check_settings(device)
        return PubResult(DataBin(**self._data(), shape=self._shape), metadata=metadata)

    def _data(self) -> dict[str, Floats]:
        evs, stds, ensemble = (
            each.reshape(*self._shape, each.shape[-1]) for each in (self._values, *np.sqrt(self._variances))
        )
        data = {"evs": evs[..., 0], "stds": stds[..., 0]}
        if "mitigation" in self._plan:
            data["ensemble_standard_error"] = ensemble[..., 0]
        if self._how.zne_mitigation:
            end = 1 + len(self._reached)
            curves = (*self._shape, len(self._how.extrapolator), len(self._how.extrapolated_noise_factors))
            for name, array in ("evs", evs), ("stds", stds):
                data[f"{name}_noise_factors"] = array[..., 1:end]
                data[f"{name}_extrapolated"] = array[..., end:].reshape(curves)
            data["ensemble_stds_noise_factors"] = ensemble[..., 1:end]
        return data

    def _used_fits(self) -> NDArray[np.str_]:
        if self._fitted_by[:, -1].any():
            asked = " or ".join(self._how.extrapolator)
            warnings.warn(f"some terms are too near zero for the {asked} fit, so theirs is linear", stacklevel=2)
        names = np.array(self._fits)[self._fitted_by.argmax(axis=1)]
        return np.where(self._fitted_by.sum(axis=1) > 1, "multiple", names).reshape(self._shape)

    def _check_settings(self, device: str) -> None:
        rows = (row for outcome in self._outcomes for row in outcome.rows or [outcome] if row.device == device)
        seen = [each for row in rows for each in (row.settings, *row.later_settings)]
        if self._how.measure_mitigation:
            then = self._calibration.readout(device, self._plan["physical"]).origin
            seen += [then["settings"], *then["later_settings"]]
        if any(each != seen[0] for each in seen):
            problem = f"the settings of {device} changed between the shots that mitigation combines"
            warnings.warn(f"{problem}, so the estimates may be biased; their metadata has the settings", stacklevel=2)


def _weights(label: Json) -> dict[int, list[tuple[int, float]]]:
    """For each offset from a row's place, the numbers of its terms, with their weights."""
    weights = defaultdict(list)
    for term, (_, uses) in enumerate(label["terms"]):
        for offset, weight in uses:
            weights[offset].append((term, float(weight)))
    return weights
