# `rerun --as` had no sandbox

**Found by.** An independent tester (a model).

**How it showed.** An operator reran a researcher's script under `--as`. It wrote files and reached a port with the operator's rights.

**Cause.** The job's owner was compared with the name that was acted for.

**Fix.** It is compared with the token's holder, also for `--continue`.

**Tests.** `test_anothers_script_sees_nothing_of_yours_even_if_you_act_for_its_owner`.
