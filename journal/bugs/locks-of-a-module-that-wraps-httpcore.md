# The Python client replaced another module's `Lock`

- **Showed.** A module wrapped one of httpcore's constructors before `reprise` was imported. Its global `Lock` became `threading.Lock`.
- **Cause.** Ctrl-C can leave [httpcore's locks](python-interrupted-wait.md) held, so the package replaced them, through the globals of those constructors.
- **Fix.** Nothing is patched. httpx is given a transport over `http.client` whose pool has no lock, and a cookie jar that takes none.
- **Test.** `test_the_locks_of_a_module_that_wraps_httpcore_are_left_alone`. `test_an_interrupt_leaves_no_lock_of_the_connections_held` interrupts
  every line of that transport, of `http.client` and of the jar, and then calls from two threads.
- **Rejected.** To discard httpcore's pool after an interrupt is too late, since its own clean-up takes the lock again. urllib3's pool is a `queue.Queue`, whose conditions are written in Python too.
- **Cost.** `HTTPS_PROXY` must name an `http://` proxy, and any other is refused by name. A load balancer's cookies are not returned.
