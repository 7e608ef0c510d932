# A request id that was used in damaged history passes for new (open)

**How it shows.** A job began, ended and was forgotten by the grid within epochs that the archive can no longer give. A catalog that is built again finds no job for its request id,
and gives no error, so a late retry of its submission starts a second job.

**Cause.** The catalog [goes on past the damage](old-damage-disabled-a-restore.md), and only those epochs held the id. To refuse every unknown id would refuse new submissions too.

**What would fix it.** A second record of request ids in the archive, or a refusal of those that are not known to be newer than the gap.

**Test.** `TestARequestIDThatWasUsedInAGapDoesNotPassForNew` is expected to fail.
