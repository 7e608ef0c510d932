# A seed of 0 seeded nothing, and a seed of 010 was 8

**How it showed.** `reprise submit --seed 0` and `client.submit(seed=0)` gave other random numbers each time. `--seed 010` was seed 8, and every other flag that takes a whole number read it so too.

**Found by.** A tester, on the running system.

**Cause.** The API cannot tell 0 from no seed, and takes both for the job's number. The flag library reads a leading zero as octal.

**Fix.** The command and the Python client both send 2⁵³ for a 0 that was written, so no rule of a job changes. Every whole-number flag drops leading zeros before it is read.

**Tests.** `test_a_seed_of_zero_repeats_like_any_other` and `TestNoFlagIsReadAsOctal`.

**Cost.** Such a job shows its seed as 9007199254740992, and draws what that seed draws. In the API itself, and so in the Go client, 0 still means the job's number, as its field says.
