# A list of reservations was cut in silence

**How it showed.** `reprise reservations --limit 20000` listed 10,000 of 12,000, with no note. With `--limit 10000`, the note said to raise the limit.

**Found by.** A tester, on the running system.

**Cause.** The API returns at most 10,000, and the command noticed only a list as long as the limit that it had asked for.

**Fix.** A list of 10,000 gets a note that says how to narrow it. `--limit 0`, which gave the API's default of 100 with no note, asks for that many.

**Test.** `TestReservationsAreNotCutInSilence`.

**Cost.** None.
