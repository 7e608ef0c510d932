# The simulator blamed a dead lane for its own ration

**How it showed.** Seed 2810001445 broke progress: "a message to job 4 part 0 is not saved while another lane is dead". At 6b0dee3a, seed 2810018833 says the same.

**Found by.** The simulator.

**Cause.** The check was wrong. One seed in seven has workers ask for random rations, and this one held the part to one message a second. Its lane saved just that, and refused each try of the rest for the backlog. The check wanted all saved within 2 s.

**Fix.** A message is excused only if the simulator has had its part rationed in the last 4 s, and its lane has refused it for that in the last 100 ms. It must still be saved in the end. No seed's course changes.

**Tests.** `TestARationBesideADeadLaneBreaksNoPromise`, and the seed. `TestAMessageThatIsUnsavedBesideADeadLaneIsNoticed` plants a ration without a cause, and a lane that stops answering.
