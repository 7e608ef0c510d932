# New jobs kept an old format's faults

- **Found by.** An independent tester (a model), across an upgrade.
- **Showed.** The members of an old schedule ignored their seeds. A continuation of an old job took outcomes that did not meet its new `needs`. A repeated `submit --request-id` was refused.
- **Cause.** A job's format came from its manifest, format 2 does not record needs, and the client's own program counted as the user's.
- **Fix.** A submitted script's first start sets its format. In a changed continuation of format 2, a session with needs borrows nothing. A script's request is compared by its manifest.
- **Test.** `record/submission_test.go`. The continuation was checked only across a real upgrade.
- **Limit.** The last release cannot resume or rerun such a member. A repeat whose argument lies within an input folder elsewhere is still refused, as that argument is now rewritten.
