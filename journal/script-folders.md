# A script's baseline

**Every start of a job begins with the files that the job first found.** `internal/script/workspace` keeps them and publishes a resume's changes. `folders.py`, `effects.py` and `restoring.py` do the same for one step.

## The problem

A resume ran among the files that the crash had left. Four rounds of code then guessed, from audit hooks, file times and the names of functions on the stack, which changes were about to come twice.
They made more bugs than they closed. Six stayed as marked tests, in which a job succeeded with a wrong file. Of the 47 scripts in `test_script_writes.py`, 25 were refused, among them an ordinary log and a database.

## The rule

1. The first start runs in the user's folder. Before it, the cache gets a listing of the script's and working folders, and one synced pack of their files, smallest first, up to 256 MiB.
2. A resume runs there only if the folder is unchanged. Otherwise it runs in a copy, which bubblewrap mounts at the same path. Larger files are hard links until Python writes them or gives them to a program, or copies if they were renamed, or [stand-ins](bugs/anothers-large-file-stopped-a-resume.md) if they have changed. A folder that is new to the job gets its own baseline, of [only what the job first found](bugs/a-moved-folder-passed-for-a-new-one.md).
3. A step's effects are the difference between listings before and after it. It is skipped only if each file is as it found it, and the new content is at hand: in the record, the cache, or the user's folder. An addition needs only a file that this start has written.
4. When the script ends, [the start that owns the folder merges its changes](publishing.md). No file loses its bytes before they have another name, so that can be cut off anywhere.

The resume shows which files are the job's by writing them again. Nothing is ever taken back, which is what [lost files](same-work.md#not-chosen) before.

## What is still noted, and why that is no guess

`names.py` notes the paths that Python opens for writing. It also notes those that it moves or gives a mode. They settle questions that listings cannot, and a wrong answer to either loses nothing.

| Question | Named by the script | Not named |
|---|---|---|
| A file changed during a step, in the user's folder. Was that the user? | Up to 1 MiB goes into the record. | The content stays in the cache. A resume puts it into its copy, and publishes it only where nothing is, if the step ran a program. |
| Two jobs shared a folder, and a file differs. Which version keeps the name? | The job's, unless the other named it too | The folder's |

A first design kept all content of a first start out of the record. Every rerun would then have computed each step that writes, and needed its undeclared inputs.
Without the second row, each member of an array in one folder would have failed to publish its own log.

## A step that runs again

It keeps its recorded result if its files can be made the recorded ones, or differ only in what was added to them. Otherwise the result would not fit the files, so the new one counts, and a resume stops if that was emitted and differs.
A step runs again if files changed while another process or thread used processor time, [other than for its own tasks](bugs/an-idle-pool-stopped-a-resume.md), or if it changed a file with two names, or if it changed a file that stays open. Logs are excepted, and so is a SQLite database without a write-ahead log, whose connection notices the new change counter.

## When a resume asks for more

It needs `--in-place` or a new folder in these cases, and says so.

- The cache is gone, the folder has moved, or it has over 100,000 files.
- The script opens, moves or removes a changed file of which this machine has no copy, as beyond the smallest 256 MiB. Without bubblewrap or on NFS, that it has changed is enough.
- The job began without a copy, or under an earlier release, and the script changes a file that the record lacks.
- Without bubblewrap, as on macOS, the copy has another path, and Python spells out the old one.

## No new format

A step's changes are stored as format 3 had them, and what it found goes beside them, under a key that the last release ignores. So that release resumes and reruns new jobs, and nothing waits for `cluster finalize`.
Marking such steps as never skippable was simpler, but the last release would then have appended their rows twice in place.

| A job that an earlier release began | A resume |
|---|---|
| Format 1 or 2 | Runs in place, as before |
| Format 3, whose record shows that it built on no file | Takes the folder as its baseline, and [stops if another program changes a file there](bugs/a-record-without-prints-trusted-a-moved-folder.md) |
| Any other | Asks for a new folder, where it computes its old steps again, since their records may lack files. `--in-place` skips them. |

`TestScriptsThatWriteFilesResumeAcrossTheFifthRelease` goes both ways with the real release.

## Measured

Wall time of a step in ms, as the mean of 500, in three runs of each that took turns on five cores of a busy machine. The step that writes appends to one file and rewrites another.

| Step | Files | The last release | Now |
|---|---|---|---|
| Writes nothing | 10 | 2.9, 2.2, 2.4 | 2.6, 1.4, 2.1 |
| Writes nothing | 20,000 | 2.1, 2.4, 2.7 | 2.2, 2.8, 3.1 |
| Writes | 10 | 9.0, 6.3, 8.9 | 3.5, 3.9, 4.2 |
| Writes | 20,000 | 8.4, 7.1, 8.7 | 3.4, 4.1, 5.1 |

A process's first step lists the folders, which took 150 to 200 ms among 20,000 files, against 9 to 16 ms among ten. Appends are quicker than before, since none waits for the journal.

`test_script_file_agreement.py` kills generated scripts at a call, after a line or while they publish, up to three times, while a user edits the folder. It resumes them in place, without mounts, elsewhere, or on a runner.
Two of the first 60 failed, for one cause: a step around a skipped one took the user's edit for its own. After that fix, 1,000 fresh scripts agreed, of which 864 were killed, 1,679 times in all. The others ended before their kills.
They missed [two losses](bugs/a-resumes-copy-cost-a-user-her-files.md) that a tester then found, since their user only appends to one file. A further 100 agreed after those fixes.

The user now also moves, protects, links and backs up files, edits the script's own, renames the folder, loses the cache, or runs a second job there that is killed too. A third of the scripts have no mounts, and half no privileges.
Besides equal results and files, the test demands that her files are as she left them, and that her edits exist under their names or among the replaced versions. CI runs seven scripts.
Its first 160 found [a wrong result](bugs/a-renamed-folder-lacked-what-the-job-had-removed.md). Of 1,450 fresh ones after that fix, two failed, by [a mode](bugs/a-backup-made-a-crashs-mode-the-users.md) and by [a leftover](bugs/a-pools-program-left-its-draft.md). The last 250 ran after those fixes.
That is short of the 2,000 that we wanted. Three in ten were refused in a renamed folder or with another cache, and went on in a new folder as they were told.

## Designs that lost

Only the first and last were built.

- **A private folder for every start.** It breaks unbroken runs: two jobs that claim six tasks by lock files each did all six.
- **Steps that are pure by contract.** That cures nothing outside steps, and a forgotten output goes missing in silence.
- **Running every step that writes again.** One log line would cost all progress.
- **Snapshots of the process.** They need Linux and privileges, and do not cover files.
- **Hard links in the cache for large files.** They would outlast a removal, but `gzip` refuses a file that has another name, so unbroken runs would change.
- **Listing at every step.** A step took 22 ms among 1,000 files, and 360 ms among 20,000. inotify now says where to look. Listing remains for macOS, for an overflow, and for network file systems, where a step's program may write from another machine.

## Limits

- Files outside the two folders, links' targets, and network calls can be changed twice. Without mounts, another program can read a stale file by its full path.
- Two writers' changes of one file are not merged. Both versions are kept. If the other wrote before the crash, and was not this user's job, its version is the one set aside.
- A resume lacks what others added after the job began, such as a file that tells it to stop. One whose absence ends the script is admitted to the next resume.
- A file that somebody made during a step and removed later comes back if the step ran a program, and is otherwise set aside. The record has the names and hashes of such files.
- What a killed program left under a name that does not repeat stays.
- Compiled code other than h5py that updates a hard-linked large file changes the user's own at once, as an unbroken run would. To copy each one that the script spells out would copy its data sets at every resume. So does a program that is not given its name, or is given one of over 4 GiB. [A lease is no cure](bugs/a-lease-on-a-large-file-failed-a-programs-open.md).
- A large file that has changed stops a resume that opens it, even only to add to it. Without mounts or leases, or above 1,000 such files, the resume does not begin. Its stand-in uses no blocks, as `du` shows.
- A program that walks the folder during a resume, hidden folders included, finds the copy.
- A repository or an environment in a copy is a mount. Python can move or remove it, but another program can only move the folder around it. Above 2,000 of them, the copy has links and another path.
- A resume cannot rename its own folder. Unless root runs it, bubblewrap shows it other users' files as nobody's, and ignores set-user-ID bits.
- Without the cache, a new folder may [lack a file](limits.md#a-removed-file-and-a-missing-one) that the job first found. In one, a first file that differs is treated like a changed large one, and a file with a credential's name is taken as it is.
- NFS and macOS have not been tried. Their paths were, by turning off inotify and mounts.
