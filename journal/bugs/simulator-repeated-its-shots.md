# An isolated simulator repeated its shots

- **Showed.** After its process was replaced, `BasicSimulator` gave the same "random" shots as the process before.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** It draws its seeds from NumPy's global generator, and every worker inherited one state of that from the keeper.
- **Fix.** Both kits hand each command a random seed. A provider that was written without it may have made a generator before `serve`, which seeding only the global one missed. So each worker also finds every generator of `random` and NumPy through the garbage collector, and seeds it afresh. Setting only a NumPy generator's state was not enough, since what it spawned still repeated.
- **Test.** `test_a_simulator_whose_process_was_replaced_repeats_no_shots`, `test_generators_made_before_serving_repeat_nothing_in_a_new_process`, and `TestEachCommandHasASeedOfItsOwn`.
- **Cost and limits.** Another library's generator needs `command.seed`. A fixed `seed_simulator` is the provider's choice, and is kept. The seed is not derived from the command's id, since another cluster has the same ids.
