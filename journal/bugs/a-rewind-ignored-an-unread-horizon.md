# A rewind ignored a horizon that it could not read

**How it showed.** Folders from before the horizon were rewound to while its record could not be read. They served, and never archived.

**Found by.** The horizon's seeded test.

**Cause.** A record that could not be read counted as none.

**Fix.** Without the record, the recovery looks for the segments from which the logs go on, and is refused unless it finds them.

**Test.** `TestARewindThatCannotReadTheHorizonLooksForItsSegments`.
