# Files that are not the job's

A step may change files outside the script's folders, and other programs may change files inside them. Neither kind belongs in the record.

## A step's files in other folders

| Option | Against |
|---|---|
| Keep their content, and put them back | Reprise would write outside a resume's copy, where it cannot tell whose file it replaces. |
| Never skip such a step | A script that saves to a scratch disk would compute everything again, though its files are still there. |
| Skip it only while they are as it left them | We built this. The next step changes them, so every step [ran again on their later state](bugs/a-resume-ran-saved-steps-on-later-files.md). |
| Run it again if they are gone | The script, or a program that takes files from a queue, may have removed them on purpose. |
| **Run it again only if they were a sandbox's scratch files** | Elsewhere, a skipped step's file that is gone stays gone. |

A sandbox starts empty, so each such step finds what it found the first time. It keeps its saved result, since the record may depend on that, though a temporary name in it then leads nowhere.
Hidden folders and the temporary files that libraries name are left out: they are caches, and would keep most steps of PySCF or Matplotlib from being skipped.

## Additions that a resume would repeat

To cut such a file back would make the resume right, but other jobs may have added to it too. So a resume stops if the file lies behind a link in the script's folders, where the user takes it for her result.
For any other path it only warns, because that is often a log, and a stop would keep ordinary scripts from resuming. Such a file can still get lines twice. [To leave those out](lines-in-other-folders.md) lost rows.
A file's size shows nothing if steps add to it, or if the script reads it to see what is missing, so neither is stopped.

## Changes that may be somebody else's

A listing cannot tell a file that compiled code wrote from one that the user saved meanwhile.

| Option | Against |
|---|---|
| Leave out files that look like credentials | No guess is complete. |
| Hash with a key | Names and sizes would still show, and every comparison would need the key. |
| **Keep those changes in the user's cache** | Without it the step runs again, as it did before for lack of their content. If it then writes other content, its new result stands. |

The entry has one change with a `doubt` in their place, which earlier releases also take as a reason to run the step.
It has 16 salted bits for each such file's name, and 16 for its content. They show nearly any difference, and let a reader narrow down only a secret that is very short.
