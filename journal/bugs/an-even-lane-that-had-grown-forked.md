# An even lane that had grown by one forked

**How it showed.** In the replicas' simulator, four voters grew to five. Two founders went back to disks from before that, which is a minority of five. A third had been cut off, as had the workers.
Those three took the lane for one of four with a silent leader, started, and replaced committed entries. Six that had grown to seven did the same. No release had this.

**Cause.** The [unaided start](../even-lanes.md) allowed for one stale disk of four, where the census had allowed for two. But the witnesses' rule lets one outside node go unheard,
because a lane [needed two more replicas](../stale-disks.md#members-that-the-disks-misremember) to outgrow that allowance. It now needed one. Hearing the newcomer is not enough either, since it may not know of its promotion.
The guard's model missed it by allowing only a minority of the smaller set of voters, and the model of replacements by keeping the size.

**Fix.** The census allows for one more voter, unless it knows that there is none: the lane has no learner, and every other journal node has told this census that its log ends no later than the voters' commit.
A leader promotes only a learner that holds the entry which added it. The model's minority is now of the voters in force.

**Cost.** An even lane that loses a replica in a power cut also needs its spares to answer, unless they are drained, and needs `cluster lost` if it had a learner.

**Test.** `TestAnEvenLaneThatHasGrownByOneIsNotForkedByItsFounders`, and a planted bug in the model.
