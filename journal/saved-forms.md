# Giving back what was saved

## Problem

`save("counts", {0: 510})` came back as `{"0": 510}`, a tuple as a list, and an array within a dict as a list without its type.

| Option | Against |
|---|---|
| Refuse them | Scripts that work would fail at their last line, after their device time was paid for. |
| Pickle | Reading a shared job's output would run its owner's code. |
| Tagged JSON | Other readers of the file would break, and so would the hashes by which old jobs' reruns are compared. |
| **The same JSON, and its form in the record's entry** | The form must be bounded, as a summary lists 10,000 outputs. |

Only the last was built. A form says which lists were tuples or arrays, and which keys were not text. It has runs of like items and is compressed, so 50,000 pairs need under a hundred bytes. A value whose form passes 2,000 bytes is refused, as are sets, bytes, complex numbers and times within a value.
Subclasses such as `Counter`, and NumPy's single numbers, come back as the plain values that they equal. A client of an earlier release reads the JSON as before.

## Results and emitted values

These are JSON in the journal, which searches, programs and the Go client read. They keep no form, and the manual says so. But `{1: "a", "1": "b"}` lost an entry there, and is now refused.
A job of the earlier [edition](editions.md) is only told.
