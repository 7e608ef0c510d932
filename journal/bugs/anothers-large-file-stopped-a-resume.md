# Another program's large file stopped a resume

- **Found by.** The outside checker, before any release. Its scripts touched no file, but ran in a folder that held a cluster's data.
- **Showed.** Every resume was refused, since a file "has changed since the job began, and was too large to keep". The last release resumed such jobs.
- **Cause.** A resume demanded the whole baseline, whether or not the script would look at it.
- **Fix.** The copy gets a stand-in: a hole with the file's first size, mode and time, so that listings agree with the first start's. The host holds a write lease on it, and the kernel keeps any program that opens it waiting.
  The resume stops, and names the file, once the lease is asked for or the stand-in has been moved, linked, changed or removed. The host looks before each of the script's requests, at its end, before publishing, and ten times a second.
  An untouched stand-in is never published. A step that was seen to change such a file runs again, which shows whether that was its doing.
- **Not chosen.** A link to the present file would show another size, and its other users' opens would pass for the script's. inotify tells of an open only afterwards, when the script may have written what it read to a file elsewhere.
- **Test.** `test_a_resume_goes_on_beside_a_large_file_that_another_has_changed`, and the two after it.
- **Cost and limits.** The resume is still refused at once if the job's Python has written the file, without mounts or leases, and above 1,000 such files in a folder.
  Any other program that opens the stand-in, such as a backup, stops the resume too. An open that may not wait fails, and a script can act on that outside its folders for a tenth of a second.
