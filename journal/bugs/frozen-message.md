# A message arrived frozen

**How it showed.** A process that was sent a global list died of `frozen` when it changed it. In another part, the same program worked.

**Found by.** A review of the second release's code.

**Cause.** The copy of a message shared all that was frozen.

**Fix.** In semantics 3 the pass that fingerprints a message notes whether it holds a frozen list, dict, set or array, and only then is that copied too.

**Cost.** Sending a large global now costs its size in fuel and memory. Arguments of `spawn` still share globals.

**Test.** `TestAMessageIsACopyEvenOfAGlobal`.
