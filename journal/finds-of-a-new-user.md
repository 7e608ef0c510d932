# What a new user found in the newest features

A model that had read only the manual used a release archive and a clone on two cores, for about half an hour. It found no loss and no wrong result. Each time below is from one run.

| Part | Tried | Found |
|---|---|---|
| [Notebooks](notebooks.md) | About 30: magics, pools, `await`, format 3, broken JSON, kills, and limits of time and memory | Nothing |
| [Packages](packages.md) | About 40 requirement files and inline blocks, a newer version before a rerun, another's evidence, and an index that was down | [An unreadable error](bugs/bad-cells-and-dependencies-got-a-librarys-error.md) |
| [The debugger](debugging-scripts.md) | About 25 stops, in steps, cells, sandboxes and evidence files | The same, and [a false difference](bugs/a-rerun-differed-by-the-folder-in-its-error.md) |
| [IBM's interface](ibm-runtime.md) and [lists](lists-of-circuits.md) | Known answers, bad pubs, read-only sharing, a spent quota and the horizon | A retrieved job silently lacks tuples and arrays in a circuit's metadata, which only the journal said. |
| Drains and standbys | Three scripts with 900 distinct circuits, through repeated drains and stops of the agent, a killed runner and a killed script | Each circuit ran once, with the right answer. Each drain logs a `provider_outage`. |
| [Restores](restore-keeps-the-calendar.md) | Two, with booked scripts, `confirm` and `--allow-repeats` | The bookings were kept. [An idle cluster confirmed no script's state](bugs/a-script-was-never-confirmed-on-an-idle-cluster.md). |

| Input | Seconds |
|---|---|
| A submitted notebook of one cell; of 3,000; with 130 MB of old plots | 1.4; 7.4; 9.0 |
| A submitted script with no package; a small one; one of 20,000 files; that again | 0.9; 1.4; 11.3; 1.4 |
| Refusing 100,000 requirements | 0.07 |
| A Sampler's 10, 300 and 3,000 circuits of 12 qubits | 0.1; 0.7; 6.4 |
| 20 circuits on a backend that takes 1 s for each job | 2.3 |

One guess was wrong. A test backend got single circuits despite its `max_circuits`, which looked like a bug. It extended `GenericBackendV2`, and simulators get no lists on purpose.

A rerun used to remark that a map gets no helpers, although no rerun has any, and is now silent. Two rough edges remain: job ids have eleven or twelve digits after a restore, and constraint files are refused.
