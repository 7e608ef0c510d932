# A process pool's callbacks overlapped

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A resume whose tasks finished in another order summed 6 for 10.
- **Cause.** A callback could begin beside one that had taken half a second, also in pools for which Python calls them one at a time.
- **Fix.** Only the callbacks of a ThreadPoolExecutor with several workers, and those added to a finished future, overlap.
- **Test.** `test_a_process_pools_callbacks_never_overlap`
- **Limit.** Callbacks that different threads gave to one pool are not kept apart.
