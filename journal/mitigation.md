# Mitigation in the Estimator

In a trial, hand-written readout correction and extrapolation took a magnetisation from 0.834 to 0.942, where 0.949 is exact. Every group would have had to write the same,
and IBM's `mode=` and `options=` failed.

## Where it runs

All of it runs in the client. The device sees ordinary sweeps, and their labels hold the flips, factors and terms. So the journal has everything that an analysis needs, and a script repeats it with no rule of its own.
Flips are stored and not drawn again from a seed, since NumPy's generators may change. A result holds its outcomes and no connection, so its pickle has no token.

The default stays level 0, although IBM's is 1. Programs then cost what they did, and a plain run sends the same text as before, so recorded scripts still match.

## Choices

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| Readout | Random flips, and one calibration circuit. Under flips, any readout error only scales each product of Zs. | A matrix for each qubit misses correlated errors. A full matrix needs 2ⁿ circuits. |
| How twirls travel | As inputs of one sweep, each 0 or π. Beyond 128 inputs, gates share them at random. | A text for each twirl is exported and stored 32 times. |
| Gates that are not Cliffords | Twirled by the Paulis that they turn into Paulis | Refusing them would refuse most circuits that a simulated device takes. |
| Fractional factors | The fit uses the factor that whole folds reach. | With three gates, 1.5 is really 1.67. |
| What is extrapolated | Each term | A sum of decays with both signs is no exponential. |
| Several devices | All rows of a point go to one device, and each device is calibrated. | Dealing by shots would fit one curve through two devices' noise. |
| Circuits without a layout, on a device with a coupling map | Refused; a backend for any device [avoids such devices](bugs/a-new-provider-broke-mitigation.md) | The provider would place the calibration and the experiment separately. |

A rate of decay cannot be fitted to a term within four standard errors of zero. Such a term takes the next extrapolator, and at last a line.

## Error bars

To first order, an estimate is a weighted sum of signs in each circuit and in the calibration. The spread of that sum includes the covariances of terms that share shots, and of all that share a scale.
Shots of one twirl are not independent, so the spread between twirls counts, unless it is less than that of the shots. The bars leave out the bias of a curve that does not fit the noise.
Estimates that share a calibration share its error, so averaging them does not reduce that part.

`python/bench/mitigation.py` ran 150 random circuits of three qubits and six CNOTs, with 20,000 shots, 1% error in each CNOT and 3% in readout. Figures are root mean squares.

| Estimate | Against | Off by | In error bars |
|---|---|---|---|
| Level 0 | The exact value | 0.123 | 9.28 |
| Level 1 | The exact value | 0.044 | 2.67 |
| Level 2 | The exact value | 0.021 | 1.03 |
| Each noise factor | Aer's density matrix | 0.016 | 1.01 |

## Cost

Seconds for 1,024 shots, in one run each. The cluster and the client shared two cores of a busy machine.

| Qubits, terms, points | Level 0 | Level 1 | Level 2 | Of that, in `run()` | Analysed again |
|---|---|---|---|---|---|
| 2, 2, 1 | 0.11 | 0.13 | 0.17 | 0.11 | 0.01 |
| 4, 2, 100 | 0.5 | 2.4 | 15 | 5 | 0.06 |
| 8, 100, 1 | 1.1 | 2.8 | 40 | 13 | 0.16 |

Level 2 takes three times the shots, but far more than three times as long: each twirl is a row, and each twirled CNOT has four more gates. Rows count against a run's 2,500,000 numbers.
A simulated device's errors are Paulis already, so `twirling.enable_gates=False` loses nothing there. On equipment, a twirl's `U` may become two pulses where a fixed Pauli would need one or none.

Plain runs share the analysis. For 1,960 points it went from 7–13 ms to 12–20 ms, with equal results.

## Second reading

Nothing broke. Against Qiskit's exact estimator, 24 broadcast estimates with 5% readout error were off by 0.8 error bars at levels 1 and 2 on a layout, and by 1.0 at level 1 across an outage of the device.

Terms near zero were tried on 3,000 modelled decays for each of 28 cases, with 4,096 shots. The worst were off by 1.4 error bars, where the fit changes from a line to an exponential.
With factors as close as 1, 1.2 and 1.4, the exponential [overshot small terms](bugs/close-noise-factors-inflated-terms.md), by 0.035 for one of 0.12.

The one changed test now also demands the commands in a result's metadata.
