# Jobs' files

## Problem

A script's inputs rode in its job's log, in messages of 512 KiB. Each byte was journaled, run by three copies, hashed and cached, so 32 MiB was the limit. Nothing could come out but telemetry.

## Where they lie

| Option | Against |
|---|---|
| Only in the archive | A cluster need not have one, and works while it is down. |
| On the replicas of the job's lane | One data set would end up on every journal node, and a quota would need a sum over lanes. |
| On those of a lane chosen by the hash | A folder of small files would need every lane up. |
| **On those of a lane chosen by the owner** | One researcher's files must fit on one disk. After lanes are added, new jobs may send their files again. |

Only the last was built. A file is cut into pieces of 4 MiB, so that each can be checked before it leaves, sent again at another node, and held in a pooled buffer.
A **claim** lists a job's files with their pieces. Claims are only added, so they need no order and stay out of Raft. Pieces that no claim has wanted for an hour are deleted.

## Who may read

The log cannot say, since a script writes its own log and could name any hash. Only a claim lets a job read. To make one, the owner must name each piece, by a hash with a prefix that no answer shows,
and must have sent it. A second researcher sends the same bytes again, and so does not learn that they are there, but the disk keeps one copy.

## Healing and leaving

Every node offers its claims to the lane's present replicas, which fetch what they lack. It asks each once a second for a number that changes at every start and loss, and then offers everything again.
That one rule covers an empty disk, an old one, a flipped bit, a new replica and a leaver. Had nodes pulled instead, a leaver could not have known when to delete.
It deletes only on the word of holders that have its own topology, or two nodes could each leave a file to the other. Draining and `may-stop` wait while a node's files would lack a majority without it, and `cluster wait` while any holder lacks some.

## The archive

Whoever archives a segment first archives the files that any node was given in its time, and needs the word of a majority for that. A restore ends where the shortest lane does, so it has every file that its history says was saved.
After `keep_local`, each node reads the archive's copy, mends it if need be, and drops its own.

## What they cost other jobs

[One job](experiments/files-beside-routes/main.go) answered 500 messages a second, for 3 s alone and then for about 4.5 s beside an upload, the hashing of its file included.
Three journal nodes shared one disk of an idle 32-core machine. Alone, the job's p99 was 3.5 to 4.3 ms.

| Synced every | Pace, MiB/s | Rise of the p99 in three runs |
|---|---|---|
| 4 MiB | None: 1 GB in under 4 s | 600%, 500%, 540% |
| 256 KiB | None: about 230 | 86%, 140%, 130% |
| 4 MiB | 128 | 320%, 65%, 81% |
| 256 KiB | 128 | 45%, 62%, 43% |
| 1 MiB | 64 | 31%, 53%, 32% |
| 4 MiB | 32 | 24%, 44%, 58% |
| 256 KiB | 32 | 30%, 36%, 16% |
| **64 KiB** | **32** | 8%, 15%, 3% |

The first guess was the third row. Only the last stays within a fifth, at a tenth of the disk's speed. So an upload is not paced while its job is the only live one, and `files_mib_per_second` is there for nodes with disks of their own.
Reads sync nothing, and get four times that pace. What they, healing and archiving cost a route has not been measured on an idle machine.

On two shared cores, a command that sent 1 GB peaked at 92 MB, and one that fetched it at 46 MB. The upload outlived a journal node that was killed, which then got the file back onto an empty disk.

## Evidence

Evidence holds every file that the script read, or a reviewer would need the cluster to rerun it. Outputs are only pinned, since the rerun makes them again.
A save is matched by its name and not its hash, because formats such as ZIP carry the time, and would stop every resume.

## Limits

- Claims are deleted when their job [expires](horizon.md), which needs an archive. Without one, `files_mib` only fills.
- A script that dies within a save can leave its job a claim that the log does not name, until the job expires.
- A submitted job holds its runner's cores while its inputs arrive.
- A job of format 1 resumes and reruns, but its files are in its log, so only `rerun --unpack` fetches them.
- A node walks all its claims each second.

## Second reading

| What broke | Now |
|---|---|
| Replacing disks in turn [lost a file](bugs/disks-replaced-in-turn-lost-a-file.md) | `cluster wait` waits for files. |
| An archiver that heard from no other holder [left files out](bugs/a-segment-was-archived-without-its-file.md) | It needs a majority. |
| A [helper computed with other values](bugs/a-helper-computed-with-other-values.md), or hung before its map | The script computes that share. |
| A job with 8 MiB of input took 9 s behind another researcher's 16 uploads | Researchers take turns at the pace, and archiving and healing have a turn of their own. At 8 MiB/s, behind four uploads that lasted 17 s, such a job took 2.5 s on a disk in memory. On an overloaded disk it still took 10 s. |
| A disk that was full for a while ended a script for good | Under 320 MiB free, the script waits. Above that, a file that does not fit is refused at once. |
| By reading: 256 GiB of zeros are one piece to send, but would hold up the archive for half an hour | Each piece is archived once. |
| By reading: a child that one look at `/proc` missed was charged its whole life again, and its script stopped for as long | A fall in processor time counts only once it lasts. |

These held on real processes: a restore from S3, unaided repair, `--accept-loss`, reading from a disk filled to its last byte, read-only and undone sharing, and cancelling a throttled script.
A restore just after a save, descriptors that scripts pass, and the reach of a helper's token, were only read.

The test of stored records had stopped rerunning format 1, and reruns it again. The tests of an oversized input and of a source that fills its memory changed only in the error's words.
The test of mapped steps now gives its helper 12 s to arrive, since the script no longer waits for one that has not.

## When disks are nearly full

- A file of 768 KiB or more is refused if it would leave a disk under 1 GiB. Smaller ones wait for room, as do all once a disk is under 320 MiB.
