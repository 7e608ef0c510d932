# Speed of the Python client

## Transport

The client speaks Connect's JSON over httpx. gRPC with generated code would add two binary dependencies, and ties the
package to versions of protobuf that Qiskit's users may not have. It was not tried. The price showed in one place.

## First timings

`python/bench/timings.py`, on a local cluster and a 32-core machine with a load of about 15:

| Interface | Small | Large |
|---|---|---|
| `session.submit` | 9 ms | 3.8 s for 1,000 circuits, of which the simulated device must take 2.0 |
| `backend.run` | 11 ms | 4.3 s |
| Estimator; sampler | 15 ms; 16 ms | 5.0 s; 4.8 s |
| Messages | 5 ms | 2.4 s for 100,000 round trips |
| `telemetry` | 8 ms | 0.8 s for a million values from `emit_each`; **7.4 s** from `emit` |

I had expected Qiskit's exporter to be the worst, at some milliseconds a circuit. It adds 0.4 ms. The worst gap was
telemetry: reading a million values took 70 times as long as replaying the job that made them (0.1 s).

## Telemetry

| Option | A million `emit`s | Client's CPU |
|---|---|---|
| Records as JSON, and a Python loop over them | 7.4 s | 5.1 s |
| The same, a column at a time with Arrow's kernels | 7.2 s | 3.9 s |
| With large blocks sent in pieces (load 80) | 7.6 s | 4.5 s |
| Parquet from the gateway (load 90) | 1.5 s | 0.14 s |

The second row was a wrong guess: I blamed the loop before looking at the wire. The job had emitted everything in one
epoch, so the answer was one message of 59 MB, and its first byte came after 4.9 s. Sending such blocks in pieces brought
that to 0.4 s, and stays because it bounds both sides' memory. But writing the JSON took 3.4 s and parsing it 2.0 s, so no
client could be fast.

Merging runs of one name into arrays would have won this benchmark and nothing else, since real loops alternate names.
The command line already had a Parquet writer, so the gateway now serves that. The package lost its own conversion, and
the table is by construction the one that `reprise export` writes. The cost is that a broken export starts over.

`records()` still parses JSON, at about 5 µs a record.
