# Threads that shared a queue could not resume

- **How it showed.** Threads took angles from a `queue.Queue`, and ran a command for each. The resume stopped at the first item that went to another thread.
- **Cause.** A request is known by its thread and its position there.
- **Fix.** Before each request, the record gets who took which item of the queues that the script made. In a resume each thread gets those items again.
- **Not chosen.** Matching requests by content would misplace printed lines and steps. Repeating the turns at every lock would have a resume wait for threads that run by the clock.
- **Test.** `test_threads_that_share_a_queue_resume`
- **Cost.** A queue waits 5 s for a thread that no longer comes, or over a minute if that still runs, and then is a plain one. Items that a timer puts are awaited at its pace. If a thread and one that it started both put items, another order ends the repeat too.
- **Limit.** Lists, iterators and other kinds of queue are not followed, nor is a queue after 10,000 items without a request. Such a resume stops, and pays for nothing twice.
