# The command line and the demo

## JSON for scripts

Protobuf's own JSON writes 64-bit integers as strings, states as `JOB_STATE_SUCCEEDED`, and a result as JSON inside a string
inside an object. A script would need three conversions to compare an energy. Hand-written structs for each message would
fall behind the API. `internal/platform/format` walks the descriptors instead, so a new field appears with no change to a command.

## Commands return when their effect can be seen

The API answers once a request is saved, which is too early for the next line of a script. So `checkpoint` waits until every
shard's part is in the journal, `devices fail` until the grid lists the device as down, and `cancel` until the job has ended.
A replay from a checkpoint that was just taken could have had no epoch to verify, and so would have passed on nothing; it
waits for one.

## What the demo can prove

Both examples book by domain, so after an outage their requests can reach any device of that domain. A bystander that
used a device could then be excused by its exposure path in the second containment test, which would compare no job. The
demo's outsider is therefore a job that uses no device, and that gets messages before and after each failure. The demo also
fails if deleting the fault changes nothing, or if an example ends before the failures.

With default arguments the examples take 2.5 s and 0.7 s, too short to be sure of meeting the outage; the demo runs 60
iterations and 80 rounds. It took 7.7 s on a busy 32-core machine, and 15 s on two cores that also ran a second cluster's tests.

## Files as people save them

We ran 79 altered copies of a program, a circuit, `client.json` and `reprise.toml`: other line ends, byte-order marks,
non-ASCII text, stray characters. All but one read the same or were refused with the cause. The exception was a NUL byte in
a program: the Starlark scanner takes it for the end of the file, so the rest of the source was dropped without a word. It is now
refused with its position.
