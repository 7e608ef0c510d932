# A lone replica archived no tail

- **Found by.** An independent tester (a model).
- **Showed.** A lane lost its majority, and one replica ran on or came back. A restore still ended every lane at the stall.
- **Cause.** A [tail](../stalled-lanes.md#the-rules) was written only once every closed segment was archived. But a segment needs the word of most of its files' holders, so one that closed just before the stall never was.
- **Fix.** When too few holders answer, the tail begins after the last archived segment, and takes in the closed ones.
- **Test.** `TestAReplicaThatIsLeftAloneArchivesAClosedSegmentAsATail`.
