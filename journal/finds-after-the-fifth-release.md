# What independent testers found in the fixes after the fifth release

Each tester is a model that wrote none of the code. It had one part for about 45 minutes, and tried it on running clusters beside 794c98bf. Every part had passed its own tests and the cases that first showed its bugs. [The earlier finds](testers-finds.md) were alike.

| Part | Found | Still open |
|---|---|---|
| [Resumed scripts' files](script-folders.md) | Two losses of users' files: another program's stale SQLite log was published, and a file that a resume had moved into its copy was deleted with that copy. Regressions with moved folders, idle pools, hard links, file times, groups, and large files that others change. | A moved folder without its cache, and a few refusals |
| Runners' outputs and the Qiskit client | Scripts of 794c98bf no longer resumed or reran, since the client had changed, which led to [editions](editions.md). A vendor's gate replaced a researcher's of that name. A runner without a sandbox followed a link. | The old `rerun` calls kept files missing. |
| The switch and semantics 6 | [Undoing failed calls](failed-calls.md) cut a service with 768 KiB from 38,000 calls a second to 990. A brief doubt about the clocks outlived its leader. The upgrade itself lost nothing. | A bad call still ends a large or busy service. |
| [Stalled lanes](stalled-lanes.md) and restores | Seven bugs, of which three lost acknowledged inputs in a restore or a recovery. | An input on no running replica, and a file whose holders all restart |
| [Starts and absences](saved-before-serving.md) | The promise for any minority failed in 19 of 240 generated runs, with workers on their own machines, or two zones of five down. `cluster lost` waited for ever for removed workers. | Large clusters, where few workers are witnesses |

## What the authors' own tests missed, and why

- **A generator has only the user that its author imagined.** 1,000 generated scripts agreed with their unbroken runs while both losses of files were there, since their user only appended to one file.
- **A change to the Python client is a change of rules.** A recorded script runs against today's client, so a new refusal or a new field breaks an old record, though no format changed.
- **A fix for a rare error put its cost on every call.** Its author measured 630 µs a call, and reported it as a limit. The tester saw that the benchmark's services are of that kind.
- **Two rules that are each right can break a promise between them.** The minority promise had tests only for the layout in which its bug was first seen.
