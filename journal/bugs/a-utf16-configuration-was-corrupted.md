# Adding a journal node corrupted a UTF-16 configuration

**How it showed.** After `add-journal` or `replace`, no node could start, and `down` failed, until `reprise.toml` was mended by hand.

**Found by.** A tester, on the running system.

**Cause.** Reading took UTF-16, but the new entry was always appended as UTF-8.

**Fix.** It is appended in the file's own encoding.

**Test.** `TestAJournalNodeIsAddedInTheFilesOwnEncoding`.

**Cost.** None.
