# Recruiting witnesses

## Problem

[Witnesses](stale-disks.md) tell a starting replica that its disk is old, and vouch for [absences](lost-machines.md#absences). Workers do not listen, so a
witness must call on every journal node, and only a few should. They were fixed names, which need not run.

## Options

| Option | Verdict |
|---|---|
| Every worker | A connection for each pair of worker and journal node, and a message to each from every lane every second. |
| List them in the topology | An old disk has an old list, and that is the disk which must be told. |
| Ask whichever workers a starting replica hears | Those that know nothing would end the roll call early. After a restart, an absence's witness may not serve the lane, and so never be heard. |
| **Witnesses make themselves known** | Chosen |

## The rule

A worker calls on every journal node if it has one of the first five names, has a record on its disk, or has been addressed by a lane.
Each journal node's lanes take all who call for witnesses. Twice a second, once it has heard from every worker, the control lane's leader counts the
callers that run. It addresses more until there are five, and three outside any one zone.

Nothing new is stored, and no rule of a census or an absence changes. More witnesses can only tell a replica more that has been true.

## Limits

- A witness stays one while it keeps its folder, so each failure of one can add another. Each sends at most 14 small messages a second.
- A recruit knows nothing for the first 4 s of a new cluster.
- Recruits are spread by zone, and not by machine. An absence [takes one from each machine](bugs/witnesses-forgot-together.md), so there is none if all share a replica's.
