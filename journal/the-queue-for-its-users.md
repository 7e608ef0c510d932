# The queue as its users meet it

[The fair queue](fair-queue.md) decides who is next. This entry is about what sessions ask of it, and how its decisions are explained and tried out.
The options that lost were weighed on paper, unless they have figures.

## Sessions take turns

A session used to book a minute for each run. That put a one-circuit run hours away behind a hog, and a quota of ten minutes refused 20 of 30 runs that used 0.26 s in all.

| Question | Choice | Why |
|---|---|---|
| How does it wait? | It asks without waiting, and a second process waits in `refresh`. | A process that waits in `book` cannot be called back, so a cancelled batch would still have taken a turn. |
| How short a turn will do? | A second, until a command proves too long for a short one | Whole turns could use neither a gap nor the last of a quota. Without the second rule, a long command would be refused again and again until the gap was over. |
| What after a fault? | A new turn | A session has no promised end, so taking back the rest of a window is now only for bookings. |
| How long may it idle? | 30 s as before, and at most the queue's 60 | With a program's default of 5 s, an optimiser that computes for longer would queue at every step, perhaps behind a window of hours. |

On two cores of a busy machine, one Qiskit run took a median of 61 ms, against 100 ms at 09fbddb7. A command in a session took 11.5 ms under both, and a hundred runs at once 4 s. Each was measured once.

## What a circuit needs

The backend asks for the circuit's width and standard gates, but for nothing that no device has. Simulators leave out idle qubits, and the Qiskit agent translates gates, so a strict
request would have refused circuits that ran before. A session could have asked for the widest device at its start, but then every session would queue for that one. So its first batch decides.

A batch also names the devices that are unfit for it. Comparing needs instead would cost a session its turn whenever a batch had a new gate, even where all devices are alike.

## Saying why

`why` reads the grid's log, and sorts the turns that others got meanwhile by rule. Naming the rule for every waiting request at each grant would have cost the grid time in proportion to its queue.

The first version compared each turn's use with the waiter's at its joining. On a real cluster it blamed 49 of 101 turns on the waiter's length, since a turn counts in full until it ends and no record shows that peak.
Now, once the waiter's own project has been served meanwhile, a turn that would have fitted is put down to shares. If the project was in fact at its quota for part of that time, the rule that is named can be wrong.

## Trying other shares

| Option | Verdict |
|---|---|
| Replay the jobs under other shares | No device has given results for the new windows. |
| A model of the queue, fed from its log | A second copy of the rules for gaps, earmarks and quotas, which would drift |
| The real grid on its recorded inputs, with stand-ins that hold each turn as long as its job did | Chosen |

The recorded shares go through stand-ins too, so that equal shares change nothing, and their errors do not pass for an effect. Requests keep their recorded times, though a loop would really ask later after a longer wait.
A trial runs the grid three times, so it begins an hour back unless told otherwise.

## A change leaves the rest alone

Setting a researcher's stated time must not reset their share. The gateway first read the old values and merged them. A retry after another operator's change then had other content, and so another
[mark](versions-of-changes.md), and was told that it had failed though it had taken effect. The grid now merges.
