# The order of asyncio's tasks stopped a resume

- **Found by** an independent tester (a model).
- **How it showed.** A script that emitted in the order of `asyncio.as_completed` could not resume.
- **Cause.** Only the order of a pool's futures was recorded.
- **Fix.** So is that of the script's own calls of `asyncio.as_completed` and `asyncio.wait`.
- **Test.** `test_asyncios_tasks_finish_in_the_recorded_order`
- **Limit.** The set that `wait` returns has no fixed order.
