# Debugging a script's past

## The problem

A script that read its bits in the wrong order succeeded with an impossible energy. `inspect` showed the variables of the job's Starlark program, `commands` showed packed digits,
and `breakpoint()` under `rerun` printed a prompt and quit, since a script's standard input is empty. A rerun already repeats the script, so only a debugger was missing.

## The terminal

| Option | Verdict |
|---|---|
| Give the script the terminal | Not built. The script has its own process group, which may not read it. Another's script could control it. Each prompt would count as the script's output. |
| A second terminal, relayed | Not built. It needs another path for pipes, and the same filter. |
| **pdb asks its host for each line** | Chosen. The host edits lines with `x/term`. It works alike for a pipe, in a sandbox and in a forked worker, and the rerun is still compared with the job. |

The price is that there is no completion with Tab, and that Ctrl-C outside the prompt ends the rerun.

## Where it stops

- **In the middle of a line.** Before Python 3.13, `set_trace` waits for the next line, which is too late for a command, and never comes after a notebook's last statement. A variable that is changed there must be written back by hand. The first try lost such changes, as pdb runs a hidden command first, and Python writes back only once for each read.
- **At a command.** `commands` numbers what devices got, with pieces and repeats, and a script knows only its batches. Counting the script's commands would go wrong with the first repeat or second session. The log tells: a session's next reply after a result is about that result's batch.
- **Where the record ends.** The host used to kill the script at its first difference, so that no handler acts on it. Under the debugger it tells the script, which stops in that frame and can only quit.
- **At the end**, if nowhere else. The script of the story raises nothing, and has no breakpoint. Stopping at the first line, as `python -m pdb` does, would put a needless `c` before every piped command.

A job passes over `breakpoint()`, and says how to stop there. A job of the [earlier edition](editions.md) still fails at it.

## Steps

Running every step again could take hours, and one that reads the clock or the network would leave the record. Skipping all would hide their variables.
So a step runs again only if it holds a chosen command or a breakpoint, is stepped into, or raised in a job that failed. The script then gets the recorded result.
Steps of record formats 1 and 2 are always skipped.

## Threads, and a person who thinks

One thread or process has the prompt at a time, by a lock that ends with its holder. The others run on, as under plain pdb. Parking them was not built: an expression at the prompt would hang on any lock that they hold.

A timeout such as `future.result(60)` would pass while a person reads. So waits on conditions and joins leave out the time at the prompt, and so do `time`'s clocks, which asyncio uses.
The clocks are replaced only at the first stop, since a step that holds a replaced clock is not the recorded one. That still showed as a change of the step in which the stop lay, and it gave a new result; such a step now always takes the recorded one.
A timeout in compiled code, on a plain lock or a socket, in `multiprocessing`'s queues, or beside a spawned process still passes.

At the prompt a thread has a strand of its own. What it prints is not compared, it shifts no seed and no request, and a request raises an error.

## Counts

`commands` unpacks rows in the client, so it works with any cluster and any evidence, and no stored byte changes. Text has the 32 commonest outcomes of a row. JSON has all, and the packed shots.
