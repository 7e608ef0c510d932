# A deaf follower stayed an agent's way

**How it showed.** In seed 2701100500908, five replies had not come to their agent when the jobs had ended, 0.8 s after the last fault. They were late, and not lost.
For as long as a lane's leader could send neither to that agent nor to one follower, the agent got nothing from the lane, though another follower could have served it.

**Found by.** Fresh seeds. The first guess was the bad memory in the same run, and the second a check that waits too little. A trace of the replies showed that they were sent by way of the deaf follower for 2.5 s.

**Cause.** A follower that does not hear its leader keeps asking for pre-votes. The leader took any message of Raft's for a sign of health, so it kept that follower as the agent's [way](an-agent-could-move-a-lead.md), and as a worker's feeder. The status of the cluster called it healthy, too.
Once the links were mended, the follower carried the leader's messages, but not the agent's answers. It had known no leader, and so had noted no way.

**Fix.** A replica whose last word was a request for a pre-vote is not healthy. And a follower that carries a leader's message to an agent is the way back.

Not counting such a request as an answer at all would have been one line less. But it would also have changed when a leader steps down, and whom it makes a courier, which nothing called for.

**Tests.** `TestAFollowerThatCannotHearItsLeaderIsNoAgentsWay` and `TestAnAgentsAnswerGoesBackTheWayThatTheQuestionCame`. Each fails without its half. The check is unchanged.
