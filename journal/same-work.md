# When a step is the same work

Recorded or borrowed work is used only if it is shown to be the same. Otherwise it is computed again, on the recorded answers.

## One walk

`reach.py` walks a call's arguments, the script's code that it can use, and that code's variables. It reads libraries' objects as `pickle` would.
It gives a hash for each variable, the generators that it met, and whether anything was opaque. So an unknown kind of value costs time, and never a right answer.
`contents.py` leaves out known caches and counters, for which a step would otherwise run again.

| The walk finds | A resume | A helper's call |
|---|---|---|
| All as recorded, and unchanged by the call | Skips it, and sets the generators that it drew from | Is used, if its generators' states, files, environment variables and packages are the script's |
| New plain data that the call stores | Skips it, stores the data, and checks the walk's hashes | Is not used |
| Any other change | Runs it again. If the changes are the recorded ones, so is the result. | Is not used |
| A value that differs or is opaque | Runs it again | Is not used |

A resume compares no files or environment variables, since a step is where a script reads what does not repeat.

## Changes and files

`changes.py` compares the script's variables, lists, dicts and objects slot by slot. It keeps a step's changes only if they are new plain data that nothing else holds, and if undoing them gives the first hashes back.
`traces.py` sees what no hash shows: which objects are one, caches, open files and libraries' settings.

**Reprise changes a user's file only to repeat a skipped step's recorded write, or to drop a finished step's second one.**
`writes.py` follows a step's files by audit hooks. For a file that is not as a skipped step left it:

| The file | The resume |
|---|---|
| Is over 1 MiB, and was replaced before anything looked at it | Does without that version |
| Is missing, is as this step found it or a recorded one left it, or was written anew by this start | Puts it back, or if it was not kept, runs the step again |
| Was updated by the step, and has changed since | Leaves it, as it may hold another job's rows |
| Is anything else | Runs the step again, and drops an addition that the file already had, byte for byte |

Lines that a step logged or printed into a file are added unless the file has them from an earlier start.
A step that runs again, and changes its variables as before, leaves a file as it found it, if all the new bytes went through its own handles.

## Changes that come twice

**A resume stops before it uses a file to which the job has made one change twice.** `repeats.py` decides that, and changes no file.
Each step, and the code outside steps, logs a mark of what it found in a file when it first builds on that. A strand is *behind* while its record has later requests.

| A resume | Counts as a repeat if the file has moved on from the mark, and | It stops |
|---|---|---|
| Appends | The strand is behind, or the file has those bytes, or the script has looked at nothing that the job left | When the file is read, saved or named to a program, also in a later start |
| Reads and rewrites | The strand is behind, and the content changes | Before its next request, once the file is closed |
| Reads after a skipped step | A later step has marked it | At once |

A mark before an addition waits for the journal, which costs one round trip for each step and file. Runners start in a new folder, and log none.
Unseen are files outside the script's folders, hidden ones, what other programs and compiled code read or update, a doubled file's copy or renamed folder, and updates of a file that stays open, or is touched or renamed first. An update after the last request [cannot be judged](limits.md#a-counter-and-a-checkpoint).

## Seeds

A generator that mapped calls share gets a seed from its state and the call's number, and moves on after a map that drew from it. One that only one call is given is left alone.
A pool's tasks are seeded likewise, from the state in which the worker first had the generator. A pool that asks for one worker repeats under plain Python, so there the script's seeds are left alone.

## Not chosen

- **Taking back the job's changes of files before a resume.** It was built, and dropped before any release: it [lost files](bugs/a-resume-deleted-a-files-only-copy.md) and [others' writes](bugs/a-resume-destroyed-another-jobs-writes.md).
  Nothing shows for sure whose a change is, and some cannot be taken back, so it left [a folder that had never existed](bugs/a-resume-took-back-results-but-not-their-marks.md). A doubled row can be mended, and a lost file cannot.
- **Stopping at a repeated addition.** Every script with a log makes one, and few read it.
- **Noting each generator as it is made.** NumPy's take no weak references, and a step could not tell its own draws from another thread's.
- **Taking the recorded result of a step whose variables differ.** It may depend on them. Only variables that it just prints or logs are passed over. A step that uses a run's `uuid4` otherwise, and returns a timing, stops a resume once that is emitted.
- **Skipping a step without its changes.** Every later step would then differ from its record, and new ones would compute from the stale value.

## Costs and limits

- Each call hashes all that it can reach, before and after. One that changes something hashes it a third time.
- Between two skipped steps, a script that reads a large file which they update sees its latest content. A step that runs again may find a folder that it made.
- Libraries' module variables, other than generators, are not walked. Nor is what compiled code reads on a helper, beyond the files on a program's command line.
- A job of format 1 or 2 keeps its seeds and its steps' old comparison, in `format2.py`, and its maps get no helpers.
