# A pickled client acted as another user

**How it showed.** A client was pickled, and its file then got an operator's token. Unpickled, it submitted jobs as the operator. This was never released.

**Found by.** An independent tester (a model).

**Cause.** To allow for a newer login, any token in the original file was taken.

**Fix.** Another token is taken only if both are logins of the same user.

**Test.** `test_a_pickle_takes_another_token_only_from_its_own_users_login`.
