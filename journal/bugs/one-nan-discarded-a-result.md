# One NaN discarded a result

**How it showed.** A job returned `{"energy": -1.137, "sigma": math.sqrt(-1e-18)}`, and failed with its device time spent. So did one that emitted a list with a NaN, or returned a dict with tuples for keys.

**Cause.** Values leave as JSON, which has no form for these.

| Option | Why not |
|---|---|
| `null` | It cannot be told from `None`, and loses an infinity's sign. |
| The bare words that Python writes | JavaScript and Go then refuse the whole result. |
| Strings | Python gets text where its program returned a float, or turns a user's text into one. |
| Strings with a tab after them | This was built first. Compacting the JSON turned a float into text, and a user's `"NaN"` with a tab after it became a float. |

**Fix.** From semantics 4 they are the strings that `--json` already printed, each with its first letter escaped. That is valid JSON for every reader, no encoder escapes a letter, and white space means nothing, so Python gets exactly the floats back.
A tool that parses the JSON and writes it again leaves plain strings.
A key that JSON lacks becomes its `repr`. A command for a device still refuses both, before any time is spent.

**Tests.** `TestAResultKeepsDataForWhichJSONHasNoForm`, and Python's `test_floats.py`.
