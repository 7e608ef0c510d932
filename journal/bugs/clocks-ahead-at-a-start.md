# Clocks that are ahead at a start pass over bookings (open)

**How it shows.** A cluster starts with most clocks up to 30 days ahead. Logical time follows them, and booked windows in between never open.

**Cause.** It cannot tell that from a stop of that length, and the lane that keeps time does not know the calendar.

**State.** Open. From semantics 3 those windows' commands fail at once, and the fault of their agent's restart lists and refunds the jobs. Asking an operator before passing any window would also delay every true stop.

**Test.** `TestAStartWithClocksAheadSkipsNoBookedWindow`, expected to fail.
