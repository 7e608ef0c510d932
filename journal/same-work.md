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

A step's files are found by listing, and put back only into folders that began as the job found them. [The baseline](script-folders.md) has that rule.

## Seeds

A generator that mapped calls share gets a seed from its state and the call's number, and moves on after a map that drew from it. One that only one call is given is left alone.
A pool's tasks are seeded likewise, from the state in which the worker first had the generator. A pool that asks for one worker repeats under plain Python, so there the script's seeds are left alone.

## Not chosen

- **Taking back the job's changes of files before a resume.** It was built, and dropped before any release: it [lost files](bugs/a-resume-deleted-a-files-only-copy.md) and [others' writes](bugs/a-resume-destroyed-another-jobs-writes.md).
  Nothing shows for sure whose a change is, and some cannot be taken back, so it left [a folder that had never existed](bugs/a-resume-took-back-results-but-not-their-marks.md). [A private copy](script-folders.md) takes nothing back.
- **Noting each generator as it is made.** NumPy's take no weak references, and a step could not tell its own draws from another thread's.
- **Taking the recorded result of a step whose variables differ.** It may depend on them. Only variables that it just prints or logs are passed over. A step that uses a run's `uuid4` otherwise, and returns a timing, stops a resume once that is emitted.
- **Skipping a step without its changes.** Every later step would then differ from its record, and new ones would compute from the stale value.

## Costs and limits

- Each call hashes all that it can reach, before and after. One that changes something hashes it a third time.
- Libraries' module variables, other than generators, are not walked. Nor is what compiled code reads on a helper, beyond the files on a program's command line.
- A job of format 1 or 2 keeps its seeds and its steps' old comparison, in `format2.py`, and its maps get no helpers.
