# `reprise commands` hung on streamed shots

**How it showed.** For a command of 400,000 streamed shots, it had printed nothing after 500 s.

**Found by.** A tester, on the running system.

**Cause.** The text was copied for each shot.

**Fix.** It is built in one buffer. 100,000 shots take under a second.

**Test.** `TestDescribingStreamedShotsTakesLinearWork`.

**Cost.** None.
