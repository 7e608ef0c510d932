# Changing a job's tags and sharing, at any age

## Problem

Sharing was for good, gave the right to cancel, and named only researchers. It worked only while the grid held the job, which is for ten minutes after its end at most.
Researchers tag and share a month later, when the paper is written.

## Where the change lives

| Option | Verdict |
|---|---|
| Write it to the catalog | Not built. The catalog is derived, so a rebuilt one or a restore would lose the change. |
| Keep every job's tags in the grid | Not built. The grid's memory and checkpoints would grow with all history. |
| Journal differences, such as "add bob" | Not built. Control inputs have no numbers and may be saved twice, so a late "add bob" would undo a later "remove bob". |
| **Journal the whole new value, with a revision** | The higher revision wins, and of two equals the first. The grid applies it if it has the job, and otherwise passes it to the catalog, which calls the same function. |

A gateway reads the job, saves the next revision, and reads again. If another change has won, it starts over. Clients name the revision that they have seen,
since a request that has hung at one node would otherwise read the job afresh, long after its retry was answered and undone.

## Taking access back

Gateways cached who may use a job, on the ground that sharing only grows. Asking the grid about every message would have put it on the route of shared jobs.
A lease on each cached job would have cost a question a second for each of tens of thousands. So each thing that can go stale has the cheapest check that bounds it:

| What rests on sharing | Is kept true by |
|---|---|
| A live job's cached readers | The feed of changed jobs, which was there already. While it is stalled, only owners and operators use the cache. |
| An ended job's readers | Asking each time |
| A researcher's projects | Every answer of the grid names them, and they are trusted for a second. |
| An open log, replay, export or download | One check a second for each request that was let in to another's job. It is made where jobs are looked up, so a new method cannot forget it. |
| A stream of replies | A look at the cache for each reply. Ending the stream would have cut the session off from its other jobs. |

`whatif` judged who may see a job by the state in its replay, which is of the past. It now asks about the present.

## What is left

- An amendment that a recovery gives up, or that lies in a damaged stretch of the archive, is lost like any other input. [An `unshare` or a hold is then repeated](bugs/a-recovery-undid-an-unshare-or-a-hold.md).

## Second reading

A job was unshared while the reader's only node was paused, and again while it was dead. Neither its open log nor its replies gave anything afterwards. But [replies from the log went on](bugs/replies-outlasted-unsharing.md).
By reading, every call that changes a job refuses a reader, and an amendment in the epoch in which the grid forgets its job reaches the catalog once.

The test of authors checks `amendment` in place of `share`, which no call saves any more. The test of unknown fields passes over the map of tags, whose entries can hold none. Both are as strict.
