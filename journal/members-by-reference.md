# A member has what its parent has, by reference

## Problem

An array has up to 100,000 members. A gateway amended them one by one, the catalog had a row for each member and reader, and the grid listed each member in each of its array's faults.

## Design

| What | Where it lives |
|---|---|
| A change to an array or schedule | One `Amendment`, whose `Cover` is the difference that each member gets. A difference is safe here because it carries the parent's revision, and a member records the last that it has. |
| Members that the grid holds | They change in that input, all or none. Past 1 MiB of ended members, the grid forgets the older ones. |
| Other members | The catalog keeps the parent's covers, without what later ones override, and lays them over each member that it reads. Both use `grid.Covering`. |
| A member's revision | It rises with its parent's, so a slow change to a member cannot undo a later one to the array. |
| Readers | A member's row names a list that is stored once. A reader's index has the array, and lists find its members by the column `parent`. |
| Inherited faults | The fault lists the array. The member lists up to 256 ids, and a question about its faults shows it as an heir. |

Giving each member exactly its parent's tags would be simpler, but scripts tag their own jobs, and one member may be shared or held alone.

Lists of jobs and faults read a snapshot: copies of the unsaved changes, and files that are pinned against merges. Turns would have needed a cursor inside a fault's scope and inside one document.

## Limits

- The array behind a retry, and the jobs that a held one waited for, get amendments of their own. The gateway stops if the first change has been undone, and the call fails if it cannot finish.
- Until a cluster is switched to semantics 5, gateways still amend members one by one.
- A parent's covers keep every name that was ever removed.
- A fault's scope is still stored and sent whole.
