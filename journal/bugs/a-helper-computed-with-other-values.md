# A helper computed with other values

- **Showed.** A script read a factor from the environment, with a default of 1. `SCALE=10 reprise run` mapped it over 1 to 4, and succeeded with `[10, 20, 3, 4]`.
  Another waited before its map for something that only the laptop had. Its helper never got further, and the script waited for the helper.
- **Cause.** A helper's result was taken if the arguments matched. But a helper lacks the script's environment, its other files, and the side effects of the steps that it skips.
- **Fix.** On coming to its share, a helper logs a hash of what the function reads: its globals, closure, defaults and named environment variables, and those of the script's functions, classes and modules that it uses.
  The script waits only for a helper that has logged the script's own hash, takes nothing from any other, and computes the share itself.
- **Since.** [Each call is compared too](../same-work.md), with its files, settings and packages.
- **Test.** `test_a_map_gives_the_scripts_own_results_whatever_its_helpers_lack`, and `test_script_steps.py`.
