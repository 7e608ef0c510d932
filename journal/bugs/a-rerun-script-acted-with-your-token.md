# A script that you reran could act with your token

**Found by.** An independent tester (a model).

**How it showed.** Another's script called `Share` through the socket of the user's own live `reprise run`, and wrote to a named pipe of hers.

**Cause.** The sandbox showed the whole machine read-only, and covered the sockets that it knew of. A read-only mount closes no socket or pipe, and the token's file could be read.

**Fix.** It now shows what a runner's does, by the same code: the system's programs, Python and the script's folders, with none of the user's variables. Client configurations stay hidden even among Python's folders. The list of sockets is gone.

**Cost.** A stranger's script that reads a file outside its record needs `--no-sandbox`.

**Tests.** `test_anothers_script_sees_nothing_of_yours_even_if_you_act_for_its_owner`.
