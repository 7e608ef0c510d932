# Saying that a job waits for a service

Such a job read "running", with no detail. Calls go from part to part, so the grid does not know of them, and a `sent` record does not say how many calls it holds.

| Option | Outcome |
|---|---|
| The job's page inspects the job | Built first. The list, the command and Python said nothing, it missed `request`, and it could only name all links. |
| Parts report to the grid | Not built. It would add rules and journaled traffic for a line of status. |
| The gateway replays the job | Chosen |

Only a running job with links is looked at, when its status is read. It is replayed once it has had no record for a second, so a busy job never is. One such replay runs at a time, and a status waits a second for it at most.

The first version kept what it found until the job's next record. That was wrong: an answer leaves no record while it lies in a mailbox. So a job that waits is replayed again after a second, or 20 times
as long as the replay took. A job that is owed nothing needs no more replays, since a new call leaves a record.

A job that logs something every second is never said to wait.

## Second reading

With 2,000 jobs waiting for one service, on a cluster with two cores, five lists in turn took 2.4, 6.0, 1.2, 0.6 and 1.2 s. The third was the first to name the service for all of them.
A caller who lists those without a pause keeps the node's one turn for these replays busy. The web page's changed test is stricter, as it tells three services apart.
