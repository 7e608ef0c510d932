# A script keeps the client that it began with

## Problem

Each executable brings its own Python client, and a resume or a rerun uses the one at hand. So any change in what the client refuses, shows or sends is a change in how old records replay, though their format is the same.

One script, recorded by 794c98bf, met these in the next release:

| Change | What the old record then did |
|---|---|
| Some routed circuits, and some values given to `save`, are refused | It ended short of its record. |
| A vendor's own gates are in the target, and keep their names | It sent another circuit. |
| Mitigation avoids devices that place qubits, and a dead qubit gives NaN | It went on where it had caught an error. |
| A status equals its name | It took another branch. |
| `Status` and `NativeInstruction` have new fields | It printed other text, and `asdict` gave more. |

The same held the other way. A job that began on a new runner and moved to an old one differed from its record five times, and failed.

## Options

None of the losers was built.

| Option | Against |
|---|---|
| Carry each release's client in the executable | The host would have to speak each one's requests, and old jobs would keep the bugs in resuming files. |
| A new format of the record | The last release refuses it, so every one of these fixes would wait for the switch, also under `reprise run`. |
| A flag for each change, as `emit`'s check of keys had | Nine flags, and the next change is forgotten as these were. |
| **One number, the edition, in the job's first start** | A line at each change. Nothing finds a change that lacks one, but the test that runs the last release. |

Earlier releases pass over the number, and write none. 00ee13eb wrote edition 1, and semantics 7 came with 2.

- Where the new client would refuse, a job of the earlier edition goes on, and its output says so. A rerun thereby tells whether past work is affected.
- A continuation has the edition of its job if it has the same files, since it must ask the same to borrow. A changed program gets the latest.
- A runner begins jobs in the edition of the semantics in force until the upgrade is finalized.

## Limits

- The last release's `reprise` may stop at a difference if it resumes or reruns a job of the new edition.
- Its `rerun` says that the files which a new runner kept are missing. It compares every save in a record, and its gateways list only those. To hide kept files from the one would hide them from the other, and lose them to a cluster that goes back.
