# Lines in other folders

**A resume leaves out what a file outside its copy already has of the job's.** It never cuts or rewrites such a file. `rows.py` does this for files that Python opens to add text.

## The rule

The cache notes the offset, size and checksum of each write, under its *stretch*: the strand, and how many requests that had made. Each such file is flushed at a request, so the same code makes a stretch in every start.

1. At a stretch's first write, a resume reads what the file still has of it. What the user or the script has removed is thus written again.
2. It holds writes back while they repeat that. Once all of it has come again they are dropped. If they differ, or the stretch ends sooner, they are all added, with a warning. So a doubt can double a line, but not lose one.
3. If an earlier start got beyond the stretch, times and fractions may differ. The first line of a file may be missing, as a header is written only once.
4. A step's lines are kept in the cache, up to 16 MiB for each process. If the resume has emptied the file, skipping the step adds them. Without them, it runs again.

A script that reads the file before it adds to it may add only what is missing, so nothing of that is held back. One that reads any other outer file which the job has changed may have a checkpoint there, so its lines must repeat exactly.

| Option | Against |
|---|---|
| Stop | We did, behind links. It keeps a script with a log from resuming. |
| Cut the file back | Other jobs may be adding to it, as the members of an array do. |
| Drop as many lines as were written | A script that skips finished work would lose its new rows. |
| Copy every folder that the script writes to | It is known only at the first write, and may be a whole scratch disk. |

## Limits

- Binary files, `os.open` and other programs can still add twice. Their writes may pass by Python, or depend on each other, as in a compressed stream.
- Lines can come twice, with a warning, if they hold other values that do not repeat, or hold times in the stretch that was cut off, or if the script reads the file first.
- A script that skips finished work by a sign that it does not open, and whose new lines of a stretch are just the old ones, loses those.
- Without the cache, and with `--in-place`, nothing is left out.
