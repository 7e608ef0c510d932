# A run took its booking's readers

**How it showed.** A Qiskit run that named one reader joined its owner's booking, and so could be read by the booking's readers, and not by its own. It also ignored `after`.

**Found by.** An independent tester (a model).

**Cause.** Only the project was compared.

**Fix.** A run joins a booking only if that has each job option that the run states. Otherwise it is a job of its own.

**Test.** `test_a_booking_is_joined_only_if_it_has_the_runs_own_options`.

**Cost.** Such a run on the booked device waits for the booking's end. A run that states nothing has the booking's options.
