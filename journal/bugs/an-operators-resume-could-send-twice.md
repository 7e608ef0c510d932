# An operator's resume could send a message twice

**How it showed.** By reading; it was never seen.

**Cause.** A resumed script repeats a message that is in doubt under its old session and number, and the lane drops the repeat. But a session's address depends on the caller's name.
An operator who resumed another's script had other addresses, so the repeat counted as new.

**Fix.** Only its owner may write to a script's job. An operator uses `--as`, which gives the owner's addresses, and keeps the operator's rights from the script.

**Test.** `test_only_its_owner_can_write_to_a_scripts_record`
