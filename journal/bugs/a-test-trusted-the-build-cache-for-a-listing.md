# A test trusted the build cache for the compiler's listing

- **Showed.** `TestMachinesHaveNoFusedArithmetic` failed in CI with "the compiler listed no code for internal/core/bearer", and passed elsewhere.
- **Found by.** CI, which refused a landing.
- **Cause.** Go's cache keeps a compiled package and what the compiler printed as two files, and says nothing if the second is gone. Large files had been deleted from that machine's cache to free its disk, and the listing has 3.3 MB. Deleting that one file makes `go build -gcflags=-S` print nothing. The earlier run there had passed from the cache of test results.
- **Fix.** The test passes a flag that the cache has never seen, so the pure packages are compiled afresh whenever it runs.
- **Test.** The test itself. Its check that each package was listed is what caught this.
