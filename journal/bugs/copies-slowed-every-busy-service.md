# Copies slowed every busy service

**How it showed.** After `cluster finalize`, a new service with `--allow` and 768 KiB of data answered 990 calls a second, where it had answered 38,000. No release had this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** So that [a failed call fails alone](../failed-calls.md), the cell copied an unsupervised process before every call, and charged the service for it.

**Fix.** Copies of over 4 KiB get a 32nd of the service's fuel.

**Tests.** `TestCopiesDoNotSlowABusyService` and `TestWhichBusyServicesOutliveAFailedCall`.
