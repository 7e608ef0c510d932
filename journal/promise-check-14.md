# The record again, with lists of circuits and scripts' folders

Whoever ran these (a model) wrote none of the product. Clients recorded what they sent and got back while real nodes failed under load.
**No run showed a loss, a wrong result, a command id that ran twice or a replay that differed.** One found a resume that wrongly exits with 1.

Four to six clusters shared six cores, and later ten, on a machine of 32 at a load of mostly 200 to 560. All data was in memory, except that of `power-3`. So the runs say nothing of speed, and little of real syncs.

## The outside checker

Of 41 judged runs, 40 passed. They had 1,234,191 acknowledged messages, 220,984 commands and 544 replays. Each had a fresh seed.
The checker had the patches for distance and short faults, except under overload. It was [ported](experiments/ported-seventh-semantics-checker.patch) to expect semantics 6 and then 7 in an upgrade, which begins on 00ee13eb. A node that states no semantics now fails.

| Commit | Passed |
|---|---|
| d8d0697e | `standby-gentle`, `standby-harsh`, `upgrade-mix-3`, `study-sweeps`, `rules-recover-archive`, `users-runners-mix`, `years-disaster`, `mix-all-3` |
| 7a1505e8 | `overload-3`, `users-devices`, `upgrade-users`, `device-twin`, `study-mix-3` |
| fe54f2e8 | `booked-restore`, `years-horizon`, `archive-3`, `rules-mix-3`, `rules-recover`, `power-3`, `users-mix-3`, `device-cut` |
| dd1a0302 | `device-kills-stale`, `upgrade-mix-5`, `years-plans`, `study-dead-lane`, `far-mix`, `years-signon`, `booked-recover`, `study-zones`, `overload-kit`, `member-3`, `corrupt-3`, `device-control` |
| 15717c98 | `selftest`, `upgrade-power-3`, `replies`, `late-retry`, `years-join`, `rules-drain`, `study-full` |

**`users-elections-3` failed `state`** at 15717c98, with seed 255274085. The product was wrong. A resume succeeded, but exited with 1, and said to merge "the job's own version" of four files that only the nodes and the device had written.
It takes another program that appends to a file during the script's steps, and any later job in that folder. `weighRestored` then withholds the file, by a rule of 1986078d. A small case showed it three times in three. Without the later job, and on 00ee13eb, it exits with 0. No file is harmed.

Six more starts gave no record. Five could not build the checker, as files vanished from Go's cache. One `upgrade-power-3` on the shared disk never became healthy, while its commits took 1.1 s. Those scenarios ran later, with other seeds.

## Lists of circuits

A new check, at the same five commits. Every shot holds its circuit's number and a mark of its run, and the devices write each run to a file. Sessions, a booking, sweeps, Qiskit's `backend.run` and later two programs with `follows` use a Python kit and a served backend, with a standby.
It demands one run for each id, each circuit's own shots, order, no overlap, true errors, and no second run of what was returned in time, unless an agent or device was lost.

17 runs had 107,123 circuits, 4,572 lists and 252 faults: kills, pauses, cuts, drains and failed devices, also two at once and during an upgrade. Twelve passed. A further run caught planted swaps and repeats.

| Failed | Cause |
|---|---|
| An upgrade: 47 commands ran after a failed one, and 8 were passed over in vain | The 47 all ran on the last release's kit. Seven of the 8 came at handovers before `finalize`, or with that kit, as the changelog says. The eighth was not printed. |
| Slow lists: 70 commands got `outcome_unknown` at SIGTERM | They outlasted the stated 3 s. But 30 of them had been finished, and were returned as soon as the device was told to stop. Those could be kept. |
| Three circuits ran again under new ids | Their list returned 56 ms before its window's end, and did not count. Starved cores are the likely cause, which was not shown. The check's margin was then raised from 50 to 100 ms. |
| An overlap | The check's fault. The agent was killed in a list, and the device's next run came a minute later. The check is corrected, but was not run again. |
| Two runs, one of them the third above, were made to fail to keep their logs | That showed that the programs with `follows` ended at their first fault. Earlier runs judged few of their commands. |

## Scripts' folders

Also new. Generated scripts append, replace, move and remove files, use SQLite, start programs and map steps, in and outside steps. Their files, output and result must equal those of an unbroken run under plain Python, and the device must run no circuit twice without a cause.

13 runs had 219 scripts under `reprise run`, 134 on runners, and 202 faults of nodes, two of the runs during an upgrade. Scripts were killed, interrupted, paused or superseded 401 times, some as they published. **All 6,580 files and folders agreed.**
Two runs failed by the check's own faults: it generated scripts that fail by themselves, and once waited for a job whose start had been refused while every node was down. Resumes with `--in-place` were caught, as they must be.

## Not judged

- Most of the standard set, `heavy-*`, and every self-test but one. Scale, speed, S3 and the web page.
- Lists on the Go kit, or through a recovery or restore. Whether a failed device loses results that it had returned.
- Folders that a user edits, that hold large files or links, or that meet a restore or a power cut. Cancelled scripts' files.
