# The crash trials lost a minute after each killed agent

**Found by.** `test_a_script_survives_a_fault_at_any_moment`, in a full CI. One trial's script got no device within 60 s. The next trial then counted that script's late commands as its own, which looked like a command that had run twice.

**Cause.** A successor now waits for the end of each open window, unless the provider says `stops_within`. The trials' device subclasses a simulator, and said nothing. So after each killed agent, the device stayed closed to the end of a 60 s window.
The grid's log shows the next window opening at that very end, and the device's own log has each batch once. Other trials after such a kill passed with only seconds to spare.

**Fix.** The product is as intended. The three test providers whose agents are killed, and that stop with their process, now say `stops_within=5`, which was the default. The providers `unsaid` and `spare` still test the wait.

**Lesson.** This is what a real provider that says nothing now loses at a crash: the rest of the open window.
