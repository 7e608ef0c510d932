# The crash test missed a script's last evaluation

- **Found by.** `test_script_crashes.py`, in one of 200 trials.
- **Showed.** It said that a circuit had run twice.
- **Cause.** The test's own. The optimiser came back to its first angle, and failed with `outcome_unknown` before it printed that. The job's record has both evaluations.
- **Fix.** For a failed job, the test counts the evaluation of its last command too. The total is still held to the record's.
