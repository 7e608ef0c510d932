# A second recovery missed the first one's horizon

**How it showed.** A recovered cluster moved its horizon. A rewind to folders from before the recovery then served without its kept jobs' history, and could not be restored. Without `--rewind` the archive was called damaged.

**Found by.** An independent tester (a model).

**Cause.** The heir deletes from the lineage that it continues, but the record and its extracts lay only with the heir.

**Fix.** Before a recovery is planned, and before its lineage begins in the archive, the parent is given its heirs' latest record and those extracts. If that horizon is past the parent's end, folders that need its segments are refused.

**Test.** The episode `recoverAgain` of `TestEachReadGivesItsOldAnswerOrAnAllowedExcuse`.

**Cost.** The extracts are stored twice more. Without the `archive` setting, a recovery cannot refuse such folders, and their cluster never archives.
