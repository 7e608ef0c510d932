"""What a run has measured of its devices' readout.

Under random flips, readout errors only scale each product of Zs, however they are biased or correlated. The scale is
that product's mean on qubits that are all zero.
"""

import math
import warnings
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from .._script import edition
from .._wire import Json
from ..outcomes import Outcome
from .errors import CannotRun
from .job import origin
from .tally import Signs, Tally
from .template import Floats

Qubits = tuple[int, ...]

# Dividing by a scale within so many standard errors of zero gives a number whose error cannot be stated.
_SIGNIFICANT = 5
_VALUES_AT_ONCE = 1 << 20


class Readout:
    """One device's."""

    def __init__(self, device: str | None, outcomes: Sequence[Outcome]) -> None:
        self.device, self.origin = device, origin(outcomes)
        self._tally = Tally(outcomes, sum(len(each.label["places"]) for each in outcomes))
        qubits = outcomes[0].label["qubits"]
        self.bit_of = {qubit: n - len(qubits) for n, qubit in enumerate(qubits)}
        self.errors = {qubit: (1 - self._tally.means(self._signs([(qubit,)])).item()) / 2 for qubit in qubits}
        self._scales: dict[Qubits, float] = {}

    def _signs(self, products: Iterable[Qubits]) -> Signs:
        return np.transpose([self._tally.signs([self.bit_of[qubit] for qubit in each]) for each in products])

    def scale(self, qubits: Qubits) -> float:
        """Is NaN, with a warning, if too little of their signal is kept."""
        if qubits not in self._scales:
            signs = self._signs([qubits])
            scale, error = self._tally.means(signs).item(), self._tally.variances(signs)[0].item() ** 0.5
            if abs(scale) <= _SIGNIFICANT * error:
                problem = (
                    f"the readout of qubits {list(qubits)} on {self.device} keeps {scale:.3f} ± {error:.3f} of their "
                    "signal, too little to correct"
                )
                advice = "use the job's reanalyse, with a calibration of more shots or with measure_mitigation=False"
                if edition.is_before(1):
                    raise CannotRun(f"{problem}; {advice}")
                warnings.warn(f"{problem}, so the estimates that need them are NaN; {advice}", stacklevel=2)
                return math.nan
            self._scales[qubits] = scale
        return self._scales[qubits]

    def variances(self, slopes: Mapping[Qubits, Floats]) -> Floats:
        """What the scales' own errors add to some estimates, which have those slopes against each scale."""
        signs, stacked = self._signs(slopes).astype(float), np.array(list(slopes.values()))
        flat, step = stacked.reshape(len(slopes), -1), max(_VALUES_AT_ONCE // len(signs), 1)
        cuts = (flat[:, n : n + step] for n in range(0, flat.shape[1], step))
        parts = [self._tally.variances(signs @ each, abs(each).max(axis=0).astype(float)) for each in cuts]
        return np.concatenate(parts, axis=-1).reshape(2, *stacked.shape[1:])


class Calibration:
    """The calibration among the outcomes of the estimator's job with that id."""

    def __init__(self, job_id: str, outcomes: Iterable[Outcome]) -> None:
        self.job_id = job_id
        found = defaultdict(list)
        for each in outcomes:
            if each.label["pub"] is None and all(row.device == each.device for row in each.rows):
                found[each.device, each.label["physical"]].append(each)
        self._readouts = {key: Readout(key[0], its) for key, its in found.items()}

    def readout(self, device: str | None, physical: bool, qubits: Iterable[int] = ()) -> Readout:
        found = self._readouts.get((device, physical))
        if found and not (missing := sorted(set(qubits) - found.bit_of.keys())):
            return found
        what = f"qubits {missing}" if found else f"circuits {'with' if physical else 'without'} a layout"
        others = ", ".join(sorted({str(name) for name, _ in self._readouts})) or "no device"
        raise CannotRun(f"job {self.job_id} has no readout calibration for {what} on {device}; it calibrated {others}")

    def described(self, devices: Iterable[str | None], physical: bool) -> Json:
        readouts = [self.readout(device, physical) for device in devices]
        of_devices = {each.device: each.origin | {"readout_errors": dict(each.errors)} for each in readouts}
        return {"job_id": self.job_id, "devices": of_devices}
