# Modules were left out of the record

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A job succeeded, and its evidence lacked a module that it had imported by a star, by a computed name or through `sys.path`.
- **Cause.** Modules were guessed from the words of import statements.
- **Fix.** Python passes each module below the script's folder to the host as it loads it. One that the manifest lacks becomes an entry.
- **Limit.** `reprise submit` runs nothing, so there such a module needs `--input`.
- **Test.** `test_script_inputs.py`.
