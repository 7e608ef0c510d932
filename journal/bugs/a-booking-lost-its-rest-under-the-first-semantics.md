# Under semantics 1, a booking lost its rest when its device failed

**How it showed.** A device was down for 1 s of a booking of 12 s. Every command of that booking then failed as `revoked`. The first release's package takes the rest back; the second's does not.

**Found by.** A tester of the fix for [sessions under semantics 1](no-session-under-the-first-semantics.md), on the running system.

**Cause.** The session asks for its rest with a stated start. Later rules move a start that has passed while the device was down. Semantics 1 refuses it as `window_missed`.

**Fix.** It then asks again from the present, while any of the window is left.

**Test.** `test_a_booking_takes_back_its_rest_under_the_first_semantics`.

**Cost.** None.
