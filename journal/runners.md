# Runners

## Problem

`reprise run` needs its owner's machine for as long as the script runs, and a person to resume it after a crash.

## Who places scripts

| Option | Against |
|---|---|
| Runners race for waiting jobs | No order among researchers, and nothing to replay |
| A Starlark service as the scheduler | Someone has to start, upgrade and never cancel it |
| Runners as devices, with windows | A script states no length, and several share one runner |
| **A small pool inside the grid** | New rules to keep for ever |

Only the last was built, in `core/hosting`. It takes the fair queue's accounts of recent use, but not its lines, which assume that a turn has a whole device.
Use alone would give every free core to whoever has used least, so the cores that a researcher holds come first.

A runner reports its whole state, so a lost or repeated report does no harm. An idle one journals nothing: if it has died, the next script that it gets finds that out, and loses 6 s.
All idle runners must then report before they get a script, so that a dead rack costs no more than one dead machine. Heartbeats from idle runners would fill the journal for ever.
A turn is only offered until its runner reports it, and the runner starts the script after that. So only a script that may have run is blamed for a crash.
Cores are freed by that report and not by the job's end, since the processes live on until then. Time is counted in ticks, because a deadline would end every turn after an outage.

## One incarnation at a time

A runner may be paused between hearing of a turn and beginning it. It would then take the job from its successor. So `begin` carries the turn, and the job refuses an earlier one.
A resume by hand counts as later than all turns.

## Files

The submitter could have been a first incarnation that stores the files and then asks for a runner. One that died between the two would leave a job that nobody runs.
Instead the job's spec asks for the runner, and the job keeps the runner's `begin` waiting until it is told that the [files](files.md) are saved. A retry completes the upload.

## Authority

The script has no token, and no network. Its runner makes one for each job, from the job's number and a secret whose hash is in its offer. A gateway takes it while the grid has
that job on that runner, and the runner has reported the turn. A report takes a certificate, so one rule shuts out a runner that was removed, revoked or left behind by a new authority.
The first two lose their turns at once, and the third by its silence. A journaled token for each job would have cost a round trip, and would have stayed in the grid for ever.

The sandbox first cleared the whole environment. The crash test then found reruns that differed in the last digit of an angle, because the runner's `OPENBLAS_CORETYPE` had not reached
the script. Such variables now pass, and two runners are alike only if they agree in them.

## Limits

Control groups need a delegation that laptops and Slurm jobs often lack. A limit on address space breaks BLAS, which reserves far more than it uses.
So the runner reads its scripts' resident memory ten times a second, and their proportional share only once that is over the limit. A script can overshoot for that tenth of a second.

The same look holds a script to its cores, by stopping its processes while they are ahead. Pinning was not built: a script can undo it, and two runners on one machine would choose the same cores.

With a client for each script, 200 of them on two cores spent a third of the runner's time in handshakes, and the grid gave the runner up again and again. They now share its connections.
In the same trial none was then interrupted, at least 189 ran at once, and all succeeded in 221 s. The runner took 470 MB.

A crash counts against a script until its record next grows. A runner's death counts too, since the script may have caused it.

## Second reading

These held on real processes: keys and variables stayed hidden; a runner that was paused for 8 s lost its script to another, and no line came twice; `down` left no process, and the script went on
after `up`; a script that a recovery had set back stayed stopped; a second researcher got the first free core. A cluster without bubblewrap, without Python, or from the last release came up healthy.
On three cores of a busy machine, a script's first line ran 0.55 to 0.73 s after `submit` began.

| What broke | Now |
|---|---|
| A script saw all of its Python's prefix, which may be a project's or a home folder, and an archive in it | It sees the prefix's usual subfolders. The archive and all nodes' data are hidden too. |
| It got the open files that its runner had inherited | They close when it starts. |
| Its token shared its owner's sessions, which carry other jobs' replies | Each job's token has its own. |
| It could fill the disk, which under `reprise up` is the journal's | Its folders are of bounded size and in memory, and count against `--memory`. Walking a folder on disk would miss deleted files, and come too late for `fallocate`. The price is that large scratch files need memory. |
| Half-sent requests swelled a runner from 56 MiB to 1.1 GiB, under a limit of 100 MiB | They count as the script's memory. |
| Strands' names escaped the limit on output, and commands left behind escaped that on time | Both count. |
| Without a sandbox, a process that had left its group outlived a killed runner | The group's leader ends it. |
| A misspelt `--env` waited for ever, while `submit` called it running | `submit` refuses it, unless `--await-runner` says that another runner will come. |

Still open: a script that waits for a whole runner keeps later ones off its idle cores.
The test of unknown fields in a spec is stricter than the one that it replaced. The test of tokens had stopped seeing a caller's job, and sees it again.
