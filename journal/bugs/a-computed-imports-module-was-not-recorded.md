# A computed import's module was not recorded

**How it showed.** An independent tester (a model) submitted scripts with `import_module("fast" if gpu else "slow")` or `f"{__name__}.backend"`. They failed on a runner. No release had this.

**Cause.** [A fix](a-module-that-nothing-imports-was-recorded.md) caused it. It joined a call's first two texts into one name, and dropped all after a brace.

**Fix.** Each text of such a call is tried as a name, as the package of each other one, and with all that follow it. A second tester found that last form missing.

**Test.** `TestOnlyModulesThatAnImportNamesArePacked`.

**Cost.** A file that is named like one of those texts is recorded.
