# Watching a script broke plain uses

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A script that rewrote its own module or HDF5 input was interrupted. `pool.map(os.listdir, ...)` failed. A pool's workers copied large arrays. A resume from a copy ended the job for want of an unrecorded file.
- **Cause.** The host took the script's own changes for another's, and its stand-ins could not be pickled.
- **Fix.** Those changes are told to the host, stand-ins pickle by name, and arrays are hashed in pieces. A missing file leaves a moved job interrupted.
- **Test.** `test_script_inputs.py`, `test_script_steps.py` and `test_script_chance.py`.
