# The check of replies did not wait for a dispute

**How it showed.** In seed 2701101015540, three replies never came to their agent, which had not been told so.

**Cause.** Bad memory had changed one copy's mark of a reply, and the shard's only other copy was down until the jobs had all but ended. The two then differed, waited 3 s for a third, and started again 5 s later.
The agent was told of the loss 8.7 s after the dispute began. The check had given up after 2.5 s.

**Fix.** The product is unchanged. The check waits those 8 s more, but only for a reply on which a gate has reported a dispute, and for those behind it. A loss that is never told still fails it.
