# A large file, or a trickle of small ones, held back a lane's archive

**How it showed.** With no fault, a script had an input of 160 MiB, at a pace that stands for 2.5 GiB. The site was lost 14 s after it had succeeded. The restore needed `--partial`, and lost 16 s of every lane.
Small files that came a few at a time did the same beside a distant bucket.

**Found by.** An independent tester (a model), and a test in simulated time.

**Cause.** A segment waits for every file that was acknowledged in its time. Only [large claims of small files](a-burst-of-small-files-held-back-a-lane.md) were archived before they were acknowledged.

**Fix.** One rule for all: a claim is acknowledged at once only within an allowance, and is otherwise archived first.

| Allowance | At once | A second |
|---|---|---|
| One researcher's files | 200 | 40 |
| Everybody's | 500 | 160 |
| Bytes of files over 64 KiB, as a part of `files_mib_per_second` | A half | A quarter |

Each node measures the store's round trip every 5 s. Beyond 25 ms the allowances shrink in proportion, and beyond 150 ms there is none, since one file takes about 25 requests.
Each holder begins at another third of a large file. A segment no longer looks again for the files that the one before it has named. The rule that slowed a researcher once the archive was 10 s late is gone, as that was too late for the promise.

**Rejected.** To archive a segment without its large file would restore jobs that lack files which they were told were saved.

**Tests.** `TestNorDoesALargeFile`, `TestNorDoFilesThatComeAFewAtATime`, `TestNorDoTheFilesOfManyResearchers`. The tester's run now restores without `--partial`, and loses 4 s.

**Cost.** Whoever saves over 16 MiB waits until the archive has it, unless that is down or will take under 2 s. The script above took about two minutes. Each holder reads such a file back.

**Left.** A holder that restarts, has the last release, or gets the claim from another holder lists it at once, and the segment waits as before. So it is for a minute after the archive has been silent.
