# The Python client replaced another module's `Lock`

- **Showed.** A module wrapped one of httpcore's constructors before `reprise` was imported. Its global `Lock` became `threading.Lock`.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** Ctrl-C can leave [httpcore's locks](python-interrupted-wait.md) held, so the package replaced them, through the globals of those constructors.
- **Fix.** Nothing is patched. httpx is given a pool of httpcore's connections that has no lock, and a cookie jar that takes none. A connection's own locks do no harm, since one that was interrupted is never used again.
- **Test.** `test_the_locks_of_a_module_that_wraps_httpcore_are_left_alone`. `test_an_interrupt_leaves_no_lock_of_the_connections_held` interrupts
  every line of that transport, of httpcore's connections and of the jar, and then calls from two threads.
- **Rejected.** To discard httpcore's pool after an interrupt is too late, since its own clean-up takes the lock again. urllib3's pool is a `queue.Queue`, whose conditions are written in Python too.
- **Failed.** A first transport over `http.client` shut out users behind an `https://` or SOCKS proxy, as a tester of it found on the running system.
  `test_the_environments_proxy_is_used_unless_the_host_is_exempt[https]` shows that.
- **Cost.** A load balancer's cookies are not returned.
