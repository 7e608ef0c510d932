# When a step is the same work

Recorded or borrowed work is used only if it is shown to be the same. Otherwise it is computed again, on the recorded answers.

## One walk

`reach.py` walks a call's arguments, the script's code that it can use, and that code's variables. It reads libraries' objects as `pickle` would.
It gives a hash for each variable, the generators that it met, and whether anything was opaque. So an unknown kind of value costs time, and never a right answer.
`contents.py` leaves out known caches and counters, for which a step would otherwise run again.

| The walk finds | A resume | A helper's call |
|---|---|---|
| All as recorded, and unchanged by the call | Skips it, and sets the generators that it drew from | Is used, if its generators' states, files, environment variables and packages are the script's |
| A value that the call changes | Runs it again. If the changes are the recorded ones, so is the result. | Is not used |
| A value that differs or is opaque | Runs it again | Is not used |

A resume compares no files or environment variables, since a step is where a script reads what does not repeat.

## Seeds

A generator that mapped calls share gets a seed from its state and the call's number, and moves on after a map that drew from it. One that only one call is given is left alone.
A pool's tasks are seeded likewise, from the state in which the worker first had the generator. A pool that asks for one worker repeats under plain Python, so there the script's seeds are left alone.

## Not chosen

- **Noting each generator as it is made.** NumPy's take no weak references, and a step could not tell its own draws from another thread's.
- **Skipping a step that changes a value.** Every later step would then differ from its record, and new ones would compute from the stale value.

## Costs and limits

- Each call hashes all that it can reach, before and after. A step that appends to a global list is never skipped.
- Libraries' module variables, other than generators, are not walked. Nor is what compiled code reads on a helper, beyond the files on a program's command line.
- A job of format 1 or 2 keeps its seeds and its steps' old comparison, in `format2.py`, and its maps get no helpers.
