# `replace-authority` kept only the old authority

**How it showed.** If its first step ended before the new key was written, the next run said "Step 3 of 3", and left the old authority alone in `ca.crt`.

**Found by.** A tester of the second release.

**Cause.** A bundle without `ca-next.key` was taken for the end of step 2.

**Fix.** The key is written first, and each file is replaced whole. While the key in use is the older of the bundle and the newer has none that fits, step 1 is taken again.

**Test.** `TestAnInterruptedReplacementEndsWithTheNewAuthority`.
