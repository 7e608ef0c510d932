# Commands longer than a window, and results larger than a message

## The problem

A session tried a command that was longer than its window three times, and paid for three windows. 100 bits × 100,000 shots
ran and then failed on the 4 MiB limit, even when streamed, because the outcome repeats every shot as counts. A Qiskit circuit
queued behind its owner's own booking.

## Options

None of the first three was built; they were rejected on the reasons given.

| Option | Why not, or why |
|---|---|
| The cell joins an outcome from fragments | It changes checkpoints, reruns and borrowing, and parses 100 MB in one step of a shard. The value would not fit the default memory anyway. |
| The client predicts time and size | It would have to parse OpenQASM and know each device's speed. |
| The session starts every large command with a small probe | A booking would be spent before the refusal, and commands that fit would prepare their state twice. |
| **The device refuses, and says how many shots fit** | Only the device knows. Commands that fit are untouched, and no rule of the grid changes. |

Cells never had a limit of their own on a result, in either release; the agent had. An outcome may now fill an input, 15 of its
16 MiB, so a program gets the 10.7 MB of that example in one value. Past that, a program streams, and a session splits.

- A command that fits the whole window, but [not what is left](bugs/shots-that-fit.md), gets `window_ended` at once. Programs that loop until that keep working.
- A streamed command is not refused for its length, since its shots are kept. The session asks for the rest.
- Counts cannot be bounded usefully in advance: a million shots of a 100-bit GHZ state have few outcomes. So the device watches for repeats.
- A piece is an eighth of what fits, which bounds what is lost at each window's end.

## Measured

Through a Python session on eight processes, on a 32-core machine at a load of about 60, one run each. Every count was checked, and each job replayed.

| 100 random bits | Counts as JSON | Whole | Streamed | Read again from the log |
|---|---|---|---|---|
| 100,000 shots | 10.7 MB | 3.8 s | 3.3 s | 1.0 and 1.3 s |
| 1,000,000 shots | 107 MB | 18.8 s | 24.1 s | 6.9 and 5.8 s |

A circuit that needed 1,594 s of simulation was refused 0.4 s after it was booked a window of 3 s.

## Joining a booking

An explicit `get_backend(booking)` alone would have left the default a trap, and libraries make their own backends. So each `run`
lists its owner's live jobs, which costs one call, and asks a booking whether it is still there. Joining must not fail work that would have succeeded in the queue, so
such circuits book more time if they outlast the booking.

## Which error a command gets

| The command | Gets |
|---|---|
| Fits its window, but not the second or more that is left | No device time. In the window's first tenth it gets the `device_error` that says how many shots fit. Later it gets `window_ended` at once, **as does every later command in the window**, so that none overtakes it. You hold the window until you release it. |
| Has a length that the device cannot tell | A try. If it began in the first tenth and runs to the end, it gets the `device_error`. If the provider stood still for over a tenth of the window, the length is unproven, and it gets `window_ended`. |
| Is slow to simulate | The `device_error` after a tenth of the window, if the rest would take over twice the window |
