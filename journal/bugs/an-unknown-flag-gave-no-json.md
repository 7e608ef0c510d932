# An unknown flag gave no JSON

**How it showed.** `reprise jobs --nope --json` printed its error only as text.

**Found by.** An independent tester (a model).

**Cause.** The command stopped reading its arguments before it came to `--json`.

**Fix.** An error looks for that flag anew.

**Test.** `TestWithoutAClusterErrorsNameTheWayOut`.
