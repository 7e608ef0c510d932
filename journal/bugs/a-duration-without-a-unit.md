# A duration without a unit was read as nanoseconds

**How it showed.** With `keep_local = 3600`, nodes dropped their history as soon as it was archived. An archive that was lost within the hour could then not be filled again.

**Found by.** A tester, on the running system.

**Cause.** The type is an integer, so the decoder stores a bare number without asking the type to parse it.

**Fix.** A bare number other than 0 is refused, for all four durations of `reprise.toml`.

**Test.** `TestADurationNeedsAUnit`.

**Cost.** A node whose file has such a number does not start until a unit is added.
