# Limits of providers and clients

The first three belong with the [limits that no fix can end](limits.md). The last two are choices of design, and so are known issues. A second reader (a model) tried to break each.

## A paused provider

Whatever a provider checks, some instruction follows the last check and starts the equipment, and its whole machine can be paused between the two. Nothing of ours runs until it wakes, and that instruction may run first.
So only the equipment can refuse a late start, by `command.deadline`. That agent gives the device no other command until that one has returned, but [a successor on another machine does](limits.md#a-frozen-agent). The test is `test_a_provider_that_is_paused_after_its_last_check_starts_nothing_late`.

## A backend that never answers

In one run its job has ended, and in the other it still runs. Every request fails alike in both. The next command must not start in the second, so the device stays down in the first too, until its provider says which it is by a restart, and by deleting the [note of the job](bugs/a-vendors-job-outlived-a-crash.md).

**The proof does not cover a successor without that note.** One on another machine, or of a backend that finds no job by its id, frees the device though nobody has looked.

## A subclass of a standard gate

For a subclass of `XGate` with a definition of its own, Qiskit's `control()` returns a plain `CXGate`, and a circuit's `copy()` has a plain `XGate`. The backend gets the same circuit as from an author who meant those.

A circuit that was never copied still has the subclass, and [is refused](bugs/a-gate-ran-otherwise-than-its-class-said.md).

## An agent that lies about its links

An agent that is cut off from a leader, and one that ignores it, send the same messages. So the lead moves for both or for neither.

**This is no limit.** It [moves for neither](bugs/an-agent-could-move-a-lead.md), and a follower serves both.

It was one beside a replica of 794c98bf, which passed nothing on. [Those no longer run beside this release](ending-a-protocol.md).

## Posting to a rationed job

A caller that posts faster than a job takes must be held back, be refused, or use unbounded memory. `Post` holds it back, after 64 MiB. Another goroutine can still post to other jobs.

**This proves only that one of the three must happen.** A refusal would leave the same goroutine free to post to healthy jobs. `Post` cannot refuse, since programs rely on its waiting, so `TryPost` does.

**A `Post` that refuses only when it must was tried.** [With this patch](experiments/post-refuses-beside-others.patch), it refuses a rationed part's message only if the session has lately written to a part that keeps up. An independent tester's case is then clear.
But a program that writes to two jobs as fast as it can then stops with an error as soon as one is slow, where the last release holds it back. Both programs make the same calls, and differ only in what they want.
The case is also clear [if it calls `TryPost`](experiments/ported-posting-case.patch): the idle job got 190 of its 200 messages, where it got 7 to 10.
