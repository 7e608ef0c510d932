# Integrating the oscillators

The analog device has two known answers: a pair of oscillators locks at asin 0.6, and the Petersen graph's maximum
cut is 12. Researchers also choose their own couplings, so the integrator must not depend on their scale.

- **Method.** Stochastic Heun. The noise is additive, so it needs no correction term, and without noise it is second
  order: a ramped Ks matches its closed form within 10⁻⁴ at a step of 0.01. We did not try a higher order; at
  σ = 0.3, the noise dwarfs that error.
- **Step.** A fixed step is unstable once K × step passes about 1, and would return plausible nonsense. The step
  shrinks so that no oscillator can turn more than 0.2 radians in it. The pair locks within 10⁻⁶ both as given and
  sped up 1,000 times. A problem that would need too many steps is refused before it starts.
- **Cost.** sin(φi − φj) is expanded, so each step takes sines for the oscillators, not for the couplings.

With the standard schedule (K = 1, Ks from 0 to 1.5 over 20 time units, σ = 0.3), 200 of 200 shots found the cut
of 12. We had expected to need the best of several.
