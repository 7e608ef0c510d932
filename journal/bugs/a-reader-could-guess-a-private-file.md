# A job's reader could test guesses at a private file

- **Found by.** The developers, who listed it as a known issue.
- **Showed.** The log had a short hash of every file in the script's folders, and a digest of them all.
- **Cause.** A resume on another machine needs those, and the log was the only place for them.
- **Fix.** From semantics 7 they lie in a file of the job's, under a key that gateways serve only to its owner. A secret of the user's to hash with would not reach her other machines.
- **Test.** `test_only_its_owner_can_read_what_a_job_found_in_its_folders`.
- **Cost.** One more upload at the start of a script that has unrecorded files beside it. Logs that exist keep their hashes.
