# A private run joined a shared booking

**How it showed.** A colleague who could read a booking also read a private Qiskit circuit, which its owner had run on that device from another client.

**Found by.** An independent tester (a model).

**Cause.** The search for the owner's booking compared sharing only if the run stated any.

**Fix.** A run that states none is private, and joins only a private booking.

**Test.** `test_a_booking_is_joined_only_if_it_has_the_runs_own_options`.

**Cost.** Such a run waits behind its owner's shared booking, or takes another device. `get_backend(booking)` uses the booking as before.
