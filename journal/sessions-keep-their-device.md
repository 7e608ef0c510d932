# A session keeps its device, and results say where they were made

## Problem

A session on a domain booked each window on whichever device was free first. One failed over between a readout calibration and its
experiment, and the corrected ⟨Z⟩ of |0⟩ was 0.806. No fault is needed: a window's end, or 30 idle seconds, could move it too.
The journal had both devices, but the primitives' results named neither.

## When a session is bound

| Option | Verdict |
|---|---|
| Move, and warn | The answer is still wrong. |
| Bind at the first window | Work that has only queued would wait out the outage of a device that it never used. |
| Bind at the first outcome or `hold` | Chosen. Until then the client has learnt nothing that another device would make false. |

A Qiskit job outside a session is bound too, since one batch often holds calibration circuits beside the experiment. The price is that work waits
for as long as its device is down or booked. `move=True` restores the old behaviour. Its gain is that wait, and was not measured.

## How settings reach a result

| Option | Verdict |
|---|---|
| The client asks the agent | That gives the settings of now, and not those of the shots. |
| The client reads the job's log | Each result would wait for its epoch's verification. Matching settings to commands also needs every streamed shot's delivery. |
| The cell hands them to the program | Chosen. Starlark programs get them too, and replay, reruns and continuations give the same. |

Only the chosen one was built. Settings may have 1 MiB, so they are text, one value is shared by all results until it changes, and a session sends it
once for each request. A rerun used to drop settings, and now gives the cell each command's own before its results.

A command in pieces, or a pub, can span a recalibration. Giving `None` then would be useless with a provider who reports a temperature, so a result has
the first `settings`, and the `later_settings`.

## Second reading

The programs in 09fbddb7's tutorial and Python page run unchanged. These were also tried on a real cluster:

| Case | Seen |
|---|---|
| A session's device is down | It waits, and its status and each `TimeoutError` name the device and the fault. |
| Its provider no longer offers the device | Its commands fail with `no_such_device`. |
| Settings of 0.8 MB or more that change each second | A job that keeps values runs in 1 MiB. A session ran in 4 MiB, and ended in 2. A job that keeps whole outcomes holds each version, and ran out of 4 MiB, so the manual says to keep values. |
| A script exits without closing | It was [called dead](bugs/failed-work-read-as-a-success.md), which is fixed. |

Four tests that stopped two workers now hold back the log in the client, since one worker can no longer reply. They test the same logic, but no real wait, so one was added for that.
The tests that now pass `move` assert what they did, and `test_provenance.py` covers the default.
