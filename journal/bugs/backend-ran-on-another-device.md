# A backend for one device ran circuits on another

**How it showed.** A booking of `quantum` had got alpha/q0, and somebody queued behind it. `get_backend("alpha/q0")` joined it, and 11 of 20 circuits ran on alpha/q1 under alpha/q0's name.

**Found by.** A tester, on the running system.

**Cause.** Circuits that outlasted the booking booked what it had asked for, not the backend's device. Likewise the backend of a session on a domain took the name and target of its first window's device, though the session may move.

**Fix.** The request names the device, and the session runs it on no other. A booking that an earlier release made cannot be told so; there a circuit that ran elsewhere fails. The backend of a session on a domain is `reprise:quantum`, with the devices' common target.

**Test.** `test_circuits_that_outlast_a_booking_of_any_device_stay_on_their_backends` and `test_the_backend_of_a_session_that_may_move_names_no_device`.

**Cost.** Such circuits wait for their device while another is free.
