# The analog device's phases were wrong by radians

**How it showed.** Two oscillators with ω = ±30 and K = 15 ended 1.35 radians from their closed form after a duration of 40. With ω = ±100 it was 2.06. The spread of a noisy, pinned phase was 4% too small.

**Found by.** A tester, on the running system, against SciPy and closed forms.

**Cause.** Heun's method at up to 0.2 radians a step is stable, but loses about a thousandth of each radian turned. The tests checked locked states, which any stable step gets right, and one gentle ramp.

**Fix.** The method is of fourth order. A step turns 0.1 radians at most, and less as force × duration grows, so that the run's whole error is bounded. Phases are kept within ±π, where rounding is small.

**Tests.** `TestOscillatorsThatNeverLockFollowTheClosedForm`, `TestNoiseSpreadsAPinnedPhaseByTheRightAmount`. `TestStrongNoiseGivesVonMisesDistribution` guards against the attempt below.

**Cost.** A step works out the forces four times, not twice. A problem with |ω| + forces + 4σ² above 10, or a very long one, takes more steps: twice as many or more from 20 on. One that was near the limit on work may now be refused.
A chaotic problem still parts from any other integrator's answer. Recorded results replay as they were.

**What failed.** The first attempt counted σ² once in the step, as before. Strong noise then gave a distribution that was 1% off, which Heun's had not been.
