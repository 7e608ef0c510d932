# A pickled handle held its token

- **Found by.** An earlier review, by reading.
- **Showed.** Anyone who was given a pickled client, job, session or backend, as in a cached result, could act as its owner.
- **Cause.** A handle was pickled with its whole configuration, so that a pool's workers could use it.
- **Fix.** Only `multiprocessing`'s own pickler, whose output goes through pipes, includes the token. Any other pickle names it by a hash, and the file that it came from. Its reader takes the token from its own process, from that file, or from its usual configuration if that has the very same one. Otherwise the handle's first use raises `ConfigError`.
- **Test.** `test_a_pickle_holds_no_token_and_works_only_with_its_own_configuration`, `test_a_pool_gets_a_token_that_is_in_no_file`.
- **Cost and limits.** Workers of Dask, Ray or joblib need to be able to read the `client.json`. Pickles that earlier releases wrote still hold their token.
