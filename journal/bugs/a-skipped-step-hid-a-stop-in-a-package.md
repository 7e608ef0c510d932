# A skipped step hid a stop in a package

**How it showed.** `rerun --at-line` with a line of a package made no stop if a saved step called it, and said that the script had ended.

**Cause.** A step ran again only for a breakpoint in the code that it could reach, and that leaves out libraries.

**Fix.** While a library has a breakpoint, every step runs again, and then gives its recorded result.

A `breakpoint()` that is written in a package cannot be seen from outside a step either. To run every step again under `--pdb` would cost a long job its whole time. But the job has passed over that breakpoint, so the step's entry now says so, as do those of the steps around it. Only those run again. One that is met in another process, such as a pool's within the step, is still missed.

**Tests.** `test_a_line_of_a_package_stops_within_a_step`, `test_so_does_a_packages_own_breakpoint_in_a_step_within_a_step`.
