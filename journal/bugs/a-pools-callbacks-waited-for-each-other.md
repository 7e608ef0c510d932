# A pool's callbacks waited for each other

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A callback on a finished future came late, and one that waited for another blocked.
- **Cause.** They ran strictly one at a time, in whichever thread came first, so that a resume had their order.
- **Fix.** The next begins after at most half a second, in its own thread. The record says whether a future had finished, and its callback is then called before `add_done_callback` returns.
- **Test.** `test_script_holdings.py`
- **Limit.** Only the order in which slower callbacks begin repeats.
