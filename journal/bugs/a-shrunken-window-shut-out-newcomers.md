# A shrunken window shut out newcomers

- **Showed.** In the simulator's [floods](../checking-overload.md), an owner with nothing waiting had a small message saved after 450 to 660 ms, where a few are usual.
- **Found by.** An independent tester (a model).
- **Cause.** Such an owner passes in a second window of the same size. A hog has nothing waiting as its flood begins, so it passes too. When the size then fell, what had passed was more than the new size, and nobody could pass until it was finished.
- **Fix.** When a window shrinks below what has passed, that work counts as having had its turn. It holds up the hog, who now has a line, and nobody else.
- **What is left.** A hog can still fill the second window once, for as long as one window takes.
- **Not isolated.** The two seeds pass now, but other changes to the window and to the floods came with this one. Only the test below shows its effect alone.
- **Tests.** `TestANewcomerPassesAWindowThatHasJustShrunk`.
