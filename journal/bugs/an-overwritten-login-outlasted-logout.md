# An overwritten login outlasted the logout

**How it showed.** After two logins and a `logout`, a program that had read the first login went on working, and renewing it.

**Found by.** A second reader (a model).

**Cause.** The second login replaced the only file that named the first.

**Fix.** A login notes the one that it replaces, without its renewal key, and `logout` ends those too. Ending it at the second login would have stopped running programs.

**Test.** `TestPeopleLogInAndTheirActsAreListed`.
