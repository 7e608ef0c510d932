# A deep traceback lost its error, and hid its gap

**How it showed.** With 47 calls open, the page's box ended before the failing line. It and `reprise status` skipped 15 calls with no mark.

**Found by.** A tester of the second release, in a browser.

**Fix.** The page keeps both ends of a long text. A traceback says how many calls it leaves out; that text is hashed, so only programs of semantics 3 have it.

**Test.** `TestADeepTracebackShowsItsErrorAndItsGap`, in a browser.
