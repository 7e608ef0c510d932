# A restore kept stamps that a remade lane does not send

**How it showed.** The restore succeeded, and the new cluster then recorded that its crossings did not balance. So its history held a message that no replay gives at that time. It took a lane that was archived less far than the others, beside a stall, in 2 of about 100 restored clusters.

**Found by.** The [generated test](../stalled-lanes.md#tests), once it started the restored cluster: seeds 7310080 and 7310106.

**Causes.** A lane that is remade lacks its last inputs, so its cells may act otherwise than they did. The stamps of what they sent are checked by running them, with two holes:

- A stamp passed if its mark was sent at all. Marks do not cover the epoch, and the cell sent the same message an epoch later.
- Stamps of epochs whose digests were remade were left to the hashes. But those are remade through the last settled epoch, and the last few of these have no hash yet.

**Fix.** The epoch must match too, and every stamp from a remade epoch is checked.

**Tests.** `TestSendersAreRunAgainFromTheirCheckpoints` has the first. The second has only its seed.

**Cost.** The senders are run from a little earlier.
