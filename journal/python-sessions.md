# Sessions for Python

## Problem

An optimiser on a laptop needs a device for minutes, a few milliseconds at a time. Its client can be killed, its
connection can drop an answer, and the device can crash. None of that may lose or repeat a finished iteration.

## A session is a job

The alternative was a session API in the gateway, with state of its own to replicate, expire and audit. A Starlark
program shipped in the package gets quotas, containment, failover and replay for nothing, and its outcomes are replies,
which are already in the job's log. One circuit takes 9 to 12 ms in a session, against 90 to 96 ms as a job of its own.

## A silent client

Heartbeats were rejected without a trial: each is a journaled input for ever, and a live client that holds a device while
its user is at lunch is no better than a dead one. So the rule looks only at requests. Queued work always runs. After `idle`
the window is given back, and the next request books again; after `expire` more, the job fails. Both are logged.

## Replies that are never lost

Pushed replies can be lost without the stream breaking. Following the log alone is safe, but a follower looks only every
50 ms, and an `ask` by push takes 5 to 9 ms. So a connection takes a push only if its number is the part's next, and
reads the log after a gap or a quarter of a second of silence. The log names a session by a hash that the client could
not compute without copying the gateway's rule, so the first `Replies` response now gives it.

A send that is given up on may have used its numbers. Reusing them would have the next message dropped as a repeat, so
the doubtful request is repeated first.

## What failed: waiting out one's own window

Sessions now [take turns from the queue](the-queue-for-its-users.md), so this holds only for `client.book`. The first version booked a fresh window after a crash. A test on a named device then waited a full minute with the device
idle. The calendar is blind to faults, so it still held the revoked window, and a claim for 60 s does not fit in the 59.9 s
that were voided. A session now claims exactly the remainder, at a stated time, and asks again each time that is missed.
A session that starts on a device that is down first books one millisecond, so that only that is lost. If the device
fails between opening a session and its first command, the session still waits out one window.

That uncovered a bug in the cell. A missed claim was always asked again of the calendar, even with a stated time that
had passed, so the program saw `late` instead of `window_missed`.

## Qiskit's traps

| Trap | Answer |
|---|---|
| `BackendSamplerV2` never looks at `success`, and turns missing memory into shots of all zeros | A failed circuit's data raises when its memory is read |
| The exporter declares loose bits first and then registers, whatever the circuit's order | The order of declaration travels with the command, and is undone in the result |
| A descending `range` is exported with two passes too many | It is turned into a list first |
| The sampler needs single shots. Shuffling the counts would be cheap, but would hide a device's drift. | Shots are streamed: 4.8 s for 1,000 circuits of 1,024 shots, against 4.3 s for counts |

## Checking the tests

Six planted bugs each failed the test meant for it: no request id, no repeat of a doubtful send, no reading of the log after
silence, and the first three answers above taken out.

## Fine points of the client

- A pickle holds no token, so outside `multiprocessing` its reader needs your `client.json`.
- A reused calibration warns if the device's settings have changed.
- One run of a primitive may have 2,500,000 parameter values. In a list, eight or more pubs in a row with one circuit, shape and number of shots share a sweep.
- A session that a recovery set back can be attached and read, but gets no device time and raises `JobEnded`, so open a new one. A `Job` goes on if its job survived, and otherwise raises `data_loss`.
- Qiskit's routing gets two things wrong, so a routed circuit with either is refused: two measurements into one bit with no barrier between them, and swaps in a loop with `break` or `continue`.
- A vendor's own gates are in the target, and run unchanged. Take their classes and equivalences from its package. Only twirling and folding replace those on several qubits by their definitions.
- A backend for any device is as wide as the widest, and each job goes to a device with enough qubits. In a session the first job decides, so give `needs` if later ones are wider.
- If `ask` times out or is interrupted, its late answer is left for `receive`, and never answers a later `ask`. An interrupted or `Unavailable` send is repeated before the next.
- Processes that share one session wait for each reply to be verified, so for short commands one `submit` is far quicker than a pool.
- Switching between `send` and `ask` waits up to an epoch, as does a question of over 4 KiB, or over 100 lists and dicts.
- A `for_loop` may be written out pass by pass, so that its text grows, if its variable goes into a non-standard gate, a power or a quotient.
- In an earlier release's booking, a circuit that outlasted it and ran elsewhere fails.
- A command may have 4 MiB less 64 KiB, as the session writes it. A DEL byte takes six.
- Your names are not sent, so a device's errors and `job.commands()` call qubits `q`, bits `c`, variables `v` and custom gates `g`. Results have your registers' names.
- Qiskit 2.5 binds a non-standard gate inside a block in place, for all copies of the circuit. A copy that holds another's value is refused, so transpile before you bind, or give the values to a primitive.
- A block must use the circuit's own registers, on the same bits.
- Samplers and `memory=True` fail on a device that gives no single shots, and any circuit on one that gives no counts.
- The `Estimator` takes projectors in observables, up to 10 in a term. Classical expressions of type `Uint` wrap at their Qiskit type.
- `retrieve_job` brings back each circuit's `metadata`, except entries that are not plain JSON or are over 64 KiB. The result's `backend_name` is true of the device that ran it, whichever backend reads it.
- `cancel` leaves a session or booking as it is. In a booking, the device finishes the circuit that it has begun, and the rest are [withdrawn](bugs/cancelled-commands-ran.md).
- When a command runs in pieces, whole-number `counts` add up, a list of `samples` is extended, and `phases` is the last. Any other entry,
  or an outcome that is no dict, fails the command with `limit`; Qiskit's runs drop such entries.
  So does one sample or shot of over 4 MB, or that much of an outcome beside its `counts` and `samples`. `job.commands()` still has it.
- An interrupted `submit` leaves the whole batch to run, or cancels what was taken. If one of over 512 KiB raises `Unavailable`, part of it may have been taken. The error names that batch, and the session's next `submit`, `run`, `hold` or `close` cancels it.
- `shots` is empty if the device reports none, and a shot with more keys than `bits` or `phases` is a dict. `counts` raises `DeviceError` if the device gave none.
- A sampler's row that exceeds a share is cut, and `metadata["spans"]` has the index, shots and device of each piece.
- A session takes a gap, or the last of a quota, down to a second, unless its next command has proved too long for that.
- A command can be too long for the rest of a booking. The booking then goes on in a new window, a tenth of a second shorter, or more after a stall; or ends, refunded, if maintenance or a lower quota now forbids that.
- A batch that is cancelled while its device is down gives its outcomes at once, and starts none of its commands.
- A streamed command also runs in pieces above 65,536 shots, when a window's end cuts it, or when its shots come faster than the session takes them.
- `HTTPS_PROXY` may be `http://`, `https://` or, with `httpx[socks]`, `socks5://`. A node that is silent for 2 s is left. A `TimeoutError` can come a second late, or five if a node falls silent.
- Each process opens its own connections, and a `Connection` there gets the replies to what that process sends. A forked child that leaves its parent's `with` block ends nothing.
- A service outlives its callers, so `receive` can be called again after `JobEnded`, for a reply that a service sends later.
- Threads `ask` one at a time. The error for a rejection says if it could be another message's. After an `ask` has timed out, the program sees a new `origin`.
- `client.describe(name)` gives a device's target. If the devices of a backend differ, or an agent does not say, the target has all gates and no durations. A job goes to a device with its gates if any lists them all.
- `AerSimulator.from_backend(get_backend("alpha/q0"))` imitates a device's noise. Transpile for that simulator: of a simulated device's gates on several qubits, only `cx` and `cz` get noise.
- Reading a failed circuit raises `QiskitError`, as does a primitive whose batch holds it. The status is `DONE` if any circuit has a result, and `ERROR` if none has. A wrong type is a `TypeError`. Memory is in the order of the shots.
- Qiskit's `BackendSamplerV2` and `BackendEstimatorV2` work too, but make up a `job_id()` that cannot be retrieved.
- A backend joins a `client.book` of its device that is open, has no stated time, or starts within the backend's `seconds`, unless the backend names another `project`. Circuits that outlast the booking queue for the backend's device. A backend for any device joins only an open booking.
- A session's queue holds three eighths of `memory_mib`, and one command may take two thirds of that. A shot that is too large fails its command with `limit`. A window's end does not count as one of a command's three tries if other commands had its time.
- A primitive's `job.shares` are its work on each device. Without names, a share moves if its device fails. A parameter in a block, delay or matrix costs a command for each point.
- Once a session is known to be untrusted, `run`, a batch's `result` and the end of its `with` block raise `JobFailed`, and Qiskit's `result` raises `JobEnded`. `so_far` still reads.
- A session sends its next commands ahead: about 60 ms of them, or as many as the device takes as one job. Turns that end within 5 s count as one try of a command. A session that moves does not keep a command's finished shots.
- A session that expires succeeds if the script that used it last has exited with status 0. One that is closed during an exception, or whose `with` block raises `TimeoutError`, ends as `failed`.
- Inputs must be real numbers that a float holds exactly. To attach to one of several devices that were booked together, give `client.attach` its `position`.
- `client.submit` names its lists `links`, `tags`, `inputs` and `shared_with`, and has no `hold`. `REPRISE_BINARY` can name the `reprise` command. A `timeout` does not bound sending; `retry_for` does.
- A Qiskit job's `status()` is a `JobStatus`, and also equals its name, such as `"DONE"`. The adapter's errors are both `QiskitError`s and this package's.
- The `Estimator`'s finer options are `resilience.measure_mitigation`, `.measure_noise_learning`, `.zne_mitigation` and `.zne`. `reanalyse` takes `resilience_level`, `measure_mitigation`, `zne_mitigation`, `extrapolator`, some of the `noise_factors`, or another result as `calibration`.
  A pub's `metadata` names its `calibration` and its `commands`. A circuit without a layout runs only on devices without a coupling map.
