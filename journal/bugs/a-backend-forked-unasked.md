# A backend that was forked unasked gave wrong shots, or hung

- **Showed.** A provider's backend went on with its first calibration, in silence, after another device or a signal handler had changed that. One whose driver has a thread never ended its first command.
  All of these programs work with the last release.
- **Found by.** A tester of the fix for [a simulator that holds up its provider](served-simulator-holds-provider.md), on the running system.
- **Cause.** Two guesses moved a backend to a forked process, which has a copy of the program's state and none of its threads. One took any backend that holds a simulator for one, though equipment may hold its model.
  The other searched a backend's objects and code for ties. It missed NumPy arrays, global numbers, signal handlers and native threads.
- **Fix.** Both are gone. No search can find every tie, since any code that runs later may make one. Only a backend whose class is a known simulator's is moved unasked.
- **Test.** `test_a_backend_of_the_providers_own_sees_what_its_program_changes`.
- **Cost and limits.** A provider's own simulator, or its wrapper around Aer, holds up the other devices as in the last release, unless it is served with `isolated=True`.
  Subclasses of simulators [were still moved](a-forked-simulator-missed-changes.md).
