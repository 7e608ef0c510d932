# Lines in other folders

**A resume passes on every write to a file outside its copy.** Where that may double lines, it [stops or warns](calls-with-other-effects.md#additions-that-a-resume-would-repeat).
We built a way to leave out the repeated lines, and took it out again: it lost rows in silence. Its code is [lines-once.patch](experiments/lines-once.patch).

## What was tried

The cache noted the offset, size and checksum of each write to a text file, under its *stretch*: the strand, and how many requests that had made. Each such file was flushed at a request.
A resume held a stretch's writes back while they repeated what the file still had of it, times and fractions aside, and dropped them once all had come again.
If the resume had emptied the file, it added a skipped step's lines from the cache. We claimed that a doubt could double a line, but not lose one, and twenty tests of our own passed.

## Why it failed

An independent tester (a model) compared ordinary scripts with unbroken Python. These four were right without the mechanism. With it, each job succeeded with no warning.

| The script | Outcome | Cause |
|---|---|---|
| Maps a pool over the items that have no `done` file yet | 6 rows of 10 | The resume's first task had another item, but the old strand. With fractions masked, `0.6,0.825336` equalled `0.0,1.000000`. Rows that are all alike were lost without any mask. |
| Empties its table, and has threads add `hit` or `mis` | 43 rows of 48 | The tasks ended in another order, so an equal line of this start lay at the old offset. |
| Has each step write, read and remove an input deck | A step read four decks in one, and its wrong result was saved | Skipped steps' additions were repeated, but not their removals. |
| Forks pools while a thread writes, with no crash at all | 3,072 rows for 3,000 | Each child flushed its copy of the parent's buffer. |

It also still doubled lines after a split buffer, with two handles and with a byte order mark. 200,000 line-buffered rows took 3.5 s, and not 0.3 s.

Each case could be patched, but the first shows that no rule is right. A script sees such a file and its neighbours as they are now, so it may do other work than its first start did.
The same bytes at the same place can then be a repeat or a new row, and only the script knows which. A user can remove a doubled row that she was warned of. She cannot get back one that she never saw.

| Other option | Against |
|---|---|
| Cut the file back | Other jobs may be adding to it, as the members of an array do. |
| Drop as many lines as were written | A script that skips finished work would lose its new rows. |
| Copy every folder that the script writes to | It is known only at the first write, and may be a whole scratch disk. |
| Only warn behind a link too | A script that sums `out/rows.csv` would succeed with a wrong result. |
| Leave out only what repeats byte for byte, and only if the job has changed nothing else outside | A script that notes each of its starts in `../attempts` writes the same bytes as one that repeats a row, and means them. So may another member of its array. |
| Stop for every outer file that is no log | That stops the same script, and each one that skips finished work. Both were right in every release. |

The last two hold for [a continuation's rows](bugs/a-continuation-doubled-rows-in-silence.md) as well.

## Limits

- A resume can add lines twice to a file outside its folders. It does not warn if steps or another program add to the file, if the cache is gone, or with `--in-place`.
- If the script begins such a file anew, it [lacks the lines](bugs/a-resume-wiped-out-its-skipped-steps-rows.md) of the steps that the resume skips.
- A resume stops for a file behind a link that code outside steps adds to, [even a log](bugs/a-log-behind-a-link-stopped-a-resume.md).
