# A change to an array missed its members

**Found by** two independent testers (models), on running clusters.

**How it showed.** A slow `share` undid a later `unshare` for 3,000 members. An `unshare` of 100,000 stopped half way, a collaborator's tag reached no member, and one tag on a widely shared array stalled the control lane.

**Cause.** A gateway amended the members in a loop inside the request, and each amendment repeated all the names.

**Fix.** [One amendment covers the members](../members-by-reference.md).

**Tests.** `TestAMemberHasTheLatestChangeToItOrToItsArray` and `TestAHoldMissesMembersThatHaveExpired`.
