# Checking that replay cannot diverge

## Problem

Two live copies of a cell run the same binary on like machines, so they agree on a mistake that another processor or a later
release will not repeat. Early trials showed how easy that is: one binary gave a different `math.Exp` for 9% of inputs with FMA
off, and on arm64 `x*y+z` differed for 26%.

## Two checks, since each misses what the other finds

`test/purity` reads the code, and `test/golden` replays a recorded journal. We planted faults in copies of the tree:

| Planted | Purity test | Golden journal on another processor |
|---|---|---|
| `math.Exp` in place of `detmath.Exp`, fixture recorded with it | names the line | diverges in the maths job's first epoch, with FMA off |
| A fusable sum in the low word of `detmath`'s double-float product | names the line, for arm64 and v3 | **passes** under v3 |
| A fusable step in its Taylor series | names the line, for both | **passes** under v3 |

We expected the fixture to catch all three. But a rounding in a small term seldom reaches the result's last bit, and 2,080
arguments for each function did not meet a case. Such a fault would pass any affordable sample and diverge in production, so the
compiler's listing is the real guard. The fixture covers what no reading of types can: a changed price, a tie in a sort, a format.

## Purity

- **A list of what is allowed**, by package or by name. A list of what is forbidden would miss the next `timestamppb.Now`.
- **The compiler's listing**, not a search of the source for `*` beside `+`. Go fuses across statements and inlined calls; the
  planted package has a product in one package and its sum in another. The test took 20 s with a cold build cache, 4 s warm.
- The first run had 15 findings, and none could cause a divergence today. Nine were the VM's library being built at start-up.
  Three were `ToLower` or `ToUpper` of ASCII. Those led to a real hole: `%q` in error messages follows the Unicode tables of the
  Go release, and tracebacks are hashed. Escaping all non-ASCII text would make `θ` unreadable in errors, so the test pins the
  tables' version, and fails on the Go release that changes them.

## The golden journal

It is recorded on a real cluster, and holds a journal node's log and the archive as they lay on disk. A journal made by a test
helper would not notice a change to either format. As a zip it took 366 KB; as one Zstandard stream, 157 KB, since the log and
the archive repeat each other.

Replay compares records only, so further tests drive the shards and the grid directly and compare checkpoints byte for byte.
They soon caught a change to how long the grid keeps a fault, which altered no record.

The checks took 3 s on amd64 and 16 s under qemu-user. The fixture is never started as a node, since its topology names the ports
of the cluster that recorded it.

## Fuzzing

The fixture also seeds the fuzzers of stored state. In about 60,000 runs each, those of the grid's checkpoint, its inputs and a
shard's checkpoint found nothing. That of the lane's ledger found a panic in about a second: a seal whose `chained` goes back.
