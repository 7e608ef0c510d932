# An empty mount point, or another cluster's folder, passed for the archive

**How it showed.** A lane that was added while the archive was unmounted was written beneath the mount, and the logs let it go. A second cluster wrote its extra lane into the first one's archive. `--accept-loss` went on beside an empty mount point. A restored cluster that started before the mount never found its earlier history.

**Found by.** A tester of the second release.

**Cause.** Each lane checked only its own segments, and a missing `origin` was remembered for the life of the process.

**Fix.** The archive bears its cluster's name, which is read before every upload, release and recovery. An archive that is still empty is looked at again. See [the cluster's identity](../identity.md).

**Tests.** `TestNothingIsWrittenBeneathAMountOrIntoAnothersArchive`, `TestAnArchiveWithoutANameIsKnownByItsHistory`, `TestAnArchiveThatIsMountedLateHasItsOrigin`.

**Cost.** Three small reads for each segment. An archive that is lost within `keep_local` is written again only at a new location.

**What failed.** Listing the bucket to see whether it is empty hid a store that returns wrong bytes behind an error of the listing. It now asks for three objects by name.
