# The path of an S3 URL was ignored

**How it showed.** `s3://BUCKET/cluster-a` wrote to the bucket's root. A restore from `s3://BUCKET/cluster-b`, which never existed, gave cluster-a's history.

**Found by.** A tester, on the running system.

**Cause.** The S3 library takes only the host and the query.

**Fix.** A path is refused, with the `prefix=` that was meant, wherever a location is newly given: when a cluster is founded, in `restore` and `replay --archive`, and before a node begins an empty archive. So are credentials, a `#` and a missing bucket. A path in a running cluster's configuration, or in an origin, still means the bucket's root, and the node logs a warning. To honour it would hide those clusters' history.

**Tests.** `TestAPathAfterABucketIsRefused`, `TestANewLocationHasNoPartThatIsIgnored` and `TestAStoredPathStillMeansTheBucketsRoot`.

**Cost.** To restore or replay an archive that was written with a path, leave the path out, as the error says.
