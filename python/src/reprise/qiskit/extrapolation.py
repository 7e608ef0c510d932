"""Fits values against their noise factors. In every array of values, the last axis is that of the factors."""

from typing import NamedTuple

import numpy as np
from numpy.polynomial.polynomial import polyvander

from .template import Floats

FACTORS_NEEDED = {"exponential": 2, "linear": 2} | {f"polynomial_degree_{n}": n + 1 for n in range(1, 8)}
FACTORS_NEEDED["fallback"] = 1

# A rate of decay cannot be told from values within so many standard errors of zero.
_SIGNIFICANT = 4
_MAX_STEPS, _SETTLED = 100, 1e-9


class Fit(NamedTuple):
    """A curve's ``values`` where they were asked for. Their ``slopes``, on a further axis, are against each datum."""

    values: Floats
    slopes: Floats


def fitted(name: str, factors: Floats, values: Floats, errors: Floats, at: Floats) -> Fit:
    """Is a least-squares fit, and NaN where there is none."""
    if name == "exponential":
        with np.errstate(all="ignore"):
            return _exponential(factors, values, errors, at)
    if name == "fallback":
        slopes = np.tile(np.eye(len(factors))[factors.argmin()], (len(at), 1))
    else:
        degree, scale = FACTORS_NEEDED[name] - 1, factors.max()
        slopes = polyvander(at / scale, degree) @ np.linalg.pinv(polyvander(factors / scale, degree))
    return linear_map(values, slopes)


def linear_map(values: Floats, slopes: Floats) -> Fit:
    return Fit(values @ slopes.T, np.broadcast_to(slopes, values.shape[:-1] + slopes.shape))


def _exponential(factors: Floats, values: Floats, errors: Floats, at: Floats) -> Fit:
    """Takes Gauss-Newton steps from the curve through the two least noisy values."""
    first, second = np.argsort(factors)[:2]
    sign = np.sign(values[..., [first]])
    is_clear = (sign * values > _SIGNIFICANT * errors)[..., [first, second]].all(axis=-1, keepdims=True)
    sizes, origin = np.where(is_clear, sign * values, np.nan), factors[first]
    height = np.log(sizes[..., [first]])
    rate = (np.log(sizes[..., [second]]) - height) / (factors[second] - origin)
    for _ in range(_MAX_STEPS):
        curve = np.exp(height + rate * (factors - origin))
        of_height, of_rate = _responses(factors - origin, curve)
        up, steeper = ((each * (sizes - curve)).sum(axis=-1, keepdims=True) for each in (of_height, of_rate))
        height, rate, moving = height + up, rate + steeper, abs(up) + abs(steeper) > _SETTLED
        if not moving.any():
            break
    # Close factors magnify the exponent's error, and the exponential of a wide error is too large on average.
    exponent_error = np.linalg.norm((of_height - origin * of_rate) * errors, axis=-1, keepdims=True)
    found = np.where(moving | (_SIGNIFICANT * exponent_error > 1), np.nan, sign * np.exp(height + rate * (at - origin)))
    relative = of_height[..., None, :] + (at - origin)[:, None] * of_rate[..., None, :]
    return Fit(found, abs(found)[..., None] * relative)


def _responses(x: Floats, curve: Floats) -> tuple[Floats, Floats]:
    """How the best exp(height + rate * x) near a curve moves with each datum: in its height, and in its rate."""
    total = (curve**2).sum(axis=-1, keepdims=True)
    centre = (curve**2 * x).sum(axis=-1, keepdims=True) / total
    of_rate = curve * (x - centre) / ((curve * (x - centre)) ** 2).sum(axis=-1, keepdims=True)
    return curve / total - centre * of_rate, of_rate
