# Joint bookings stalled the grid

**How it showed.** One job booked two devices so that their gaps never coincided, and then had 20,000 processes book both together. No other job ran for minutes.

**Found by.** A tester of the second release.

**Cause.** Each such request may try 16,384 holes, and the lane admits it as if it took 10 µs.

**Fix.** In semantics 3 each request gets four rounds of tries. Past those, an owner has a million a second, and can save up 250,000. A request
that finds none left goes to the back of its devices' queues, as one always did after its own 16,384.

**What failed.** Weighing such requests at the lane. One crossing holds 256 of them, and other cells' crossings wait behind it in their worker's offer.

**Cost.** An owner's jobs share that bound, so during a flood one can get a later window because of another.

**Test.** `TestAnOwnersJointBookingsShareABoundOnSearching`.
