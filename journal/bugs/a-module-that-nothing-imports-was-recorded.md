# A module that nothing imports was recorded

**How it showed.** An independent tester (a model) wrote `from logging import config`. The `config.py` beside the script, with its token, went into the evidence.

**Cause.** Any word of an import statement was tried as a module's name.

**Fix.** A statement is read as dotted names, without aliases and comments, and only the files along those are packed.

**Test.** `TestOnlyModulesThatAnImportNamesArePacked`.

**Cost.** An import that is never reached is still packed, since a runner may reach it.
