# A resume's copy was unlike the folder

- **Found by.** An independent tester (a model), before any release.
- **Cause.** The copy and a step's changes had only names, contents and permissions.

| Showed | Fix |
|---|---|
| Two hard links became two files, and the job succeeded with a wrong result. | The copy links them. A step that changes one runs again. |
| A skipped step's `shutil.copy2` or `os.utime` left the time of the resume. | A time from before the step is put back. |
| `os.link` into the folder, and `os.replace` onto an empty folder, failed the job with `EXDEV`. | The host makes the call outside the mount. That replaces an imitation by copying. |
| New files in a shared folder got the user's own group. | Folders keep their group, and their set-group-ID and sticky bits. |
| A folder that the script opens only to write could never be published. | Publishing opens it too, and a step that needs it open runs again. |
| A program's file that a power cut had shortened stayed so, though the copy had it whole. | It is extended, or if the step ran no program, named and set aside. |
| Even a first start ran in a copy, if another program removed a file while the baseline was taken. | A baseline that was just taken is the folder. |
| A step that set the time of a folder with 20,000 files took 148 ms, against 4.5 among ten. | The folder is listed only if its mode has changed. |

- **Test.** `test_script_copies.py`, and the last four tests in `publish_test.go`. Renaming the folder itself and `gzip` on a large file still fail, and have marked tests.
