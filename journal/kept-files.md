# Files that a script leaves, and files that it reads

## Problem

On a runner, a script that called `np.save` and `savefig` succeeded, and both files were deleted without a word. Under `reprise run`, one that read `levels.json` beside it succeeded, and its rerun failed for want of that file.

## Reaching a sandbox's folder

The working folder is a `tmpfs` in the sandbox's own mounts, so that a script cannot fill a node's disk. It goes with the last process.

| Option | Against |
|---|---|
| The script saves its files as it exits | `os._exit`, a crash in compiled code and the limits of time and memory skip that. |
| A folder on the runner's disk | Nothing would bound it. |
| **Before the script's code runs, its process passes the open folder to the host** | Its memory is held until the files are saved. |

Only the last was built. The host lists the folder once all processes are gone, and logs each file as a save. So sharing, quotas, the horizon and evidence needed no change, and neither did the record's format.
A file counts as changed if its hash is not that of the input or module with its name. Every start on a runner has a new folder, so only the last start's files are kept.
A rerun lists its own folder in the same way, and compares the files that the job has. A file with a time in it therefore differs, as a printed time does.

- Links are named and not followed, as are hard links from outside the folder. Without a sandbox, the folder itself may have become one.
- A hole costs the script no memory, and the host as much hashing as data. So the files may together be no larger than `--memory`.
- Credentials are told by name, and by `PRIVATE KEY-----` in the first 4 KiB. That is a guess, so such a file is named, and `save` overrules it. To leave out all hidden files would break Zarr's stores.
- An explicit save stands, since the script chose that moment or that value.

Each file waits for its own upload and entry. On three cores of a crowded machine, 10,000 tiny files took 171 s at four at a time, and 88 s at 32, in one run each. That time is not held to `--time`.

Two things went wrong in the first version. A refused file [interrupted the script](bugs/a-refused-save-interrupted-its-script.md), over 30 times in a row.
And each kept file counted as progress, so a script that always crashes and writes something new would never have failed. Files are kept at its last allowed crash, and count for nothing.

## Who may read them

A guess at credentials misses some, so the gateway gives a job's other readers only the files that its manifest or a request of its script names, and its executed notebook.

- To leave the rest out of their lists would hide that something is missing. They see the names, and a download says why it is refused.
- To keep nothing unasked brings back the first problem.

The log still has each kept file's hash, by which a reader can test a guess at a short one.
And a file that a step wrote is part of that step's record, so an independent tester (a model) got it as a reader by `rerun`, `logs` and `export`. That is open.
A rerun skips the step and must put its files back, so to withhold them would break shared reruns. Small ones lie in the log itself.

## A job that is ended under its script

A cancelled or terminated job logs nothing more, so its script's files were deleted: all that a long run had written.

| Option | Against |
|---|---|
| `cancel` first asks the script to stop, and waits for its files | Devices would stay held for as long as an upload takes, and a fault or a limit asks nobody. |
| The grid records the files with the end of the turn | It is a replayed rule, and puts names into the grid's state. |
| **The runner stores a list of the files under a fixed key, and then the files** | The log does not name them, so evidence does not pin them and a rerun does not compare them. |

Only the last was built. A claim's key need not be its content's hash, and the store refuses a second content for one key, so the list is written once and no format changed. Only the job's runner may store it,
or anything else after the end. The list goes first, so whatever the owner's limit or the loss of the runner keeps out is still named. The list itself may pass that limit.
A summary waits until the runner has let the job go, and until then the status is `not confirmed`.

## Seeing what is read

| Option | Against |
|---|---|
| Record small files unasked | They may be secrets, and a job can be shared. |
| Times of access | Most systems update them once a day. |
| `inotify` on the whole folder | It does not say who read, so an editor or another job would be blamed on the script. |
| **Python's audit events, and `inotify` on files whose names the script or its arguments spell out** | Alone, it missed a computed name that only compiled code opens. Another program's read of such a file counts too. |
| **With that, `fanotify` on folders, in each of the script's processes, and `inotify` on the files that a program is given** | Without privilege, `fanotify` says only whether the listener itself read. A thread that waited for it would make steps run again, so it is asked at the next request, open or exit. |
| A `seccomp` filter that reports each open | It would see every program, but turns off set-user-ID bits for good, and the opens of a program that outlives the command would fail. |

The folders watched are those that began with an unrecorded file, those outside with which a word of the script begins, and those that Python lists. What remains is a [limit](limits.md#who-read-a-file).
Outside the script's folders, a file is named unless it is code, hidden, the system's, Python's, or in a package that has been imported.

A file is the script's own if it has changed since the start, unless the script only added to it. Hidden folders are left out, as libraries read their settings there when the working folder is the home.

## Telling the status

The grid knows a job's state and result, and nothing else of a script.

| Option | Against |
|---|---|
| Tags | They are the user's, and a continuation inherits them. |
| A new field in what a cell tells the grid | It is a replayed rule, and would wait for the end of an upgrade. |
| **The gateway reads the log, as it does for `interrupted`** | The first status of an ended script waits up to a second for its last epoch's hash. Lists lack it, and so does an expired job. |

The script's end repeats the notices, so that the search of an ended job's log stops at once. Earlier releases pass over both.
