# Integrating the oscillators

The analog device has two known answers: a pair of oscillators locks at asin 0.6, and the Petersen graph's maximum
cut is 12. Researchers also choose their own couplings, so the integrator must not depend on their scale.

- **Method.** Classical Runge-Kutta, with the noise as a force that is constant in each step. The noise is additive, so it
  needs no correction term. We began with stochastic Heun, which is second order, and
  [lost radians on oscillators that never lock](bugs/analog-wrong-phases.md).
- **Step.** A fixed step is unstable once K × step passes about 1, and would return plausible nonsense. The step
  shrinks so that no oscillator can turn more than 0.1 radians in it, and further in a long run with strong forces, since
  errors add up. The pair locks within 10⁻⁶ both as given and sped up 1,000 times. A problem that would need too many
  steps is refused before it starts.
- **Cost.** sin(φi − φj) is expanded, so each step takes sines for the oscillators, not for the couplings.

With the standard schedule (K = 1, Ks from 0 to 1.5 over 20 time units, σ = 0.3), 200 of 200 shots found the cut
of 12. We had expected to need the best of several.

## Input checks and the time step

- `None` for a key means its default. `None` inside a list, an empty list of points, a pair that is listed twice in either order, and two spellings of a key, such as `k` and `K`, are refused.
- The time step is 0.01 or less, and a step ends at every point of `k` and `ks`. It shrinks as ω, the forces, σ² and the duration grow.
