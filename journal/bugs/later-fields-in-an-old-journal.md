# A later field in an old journal

**How it showed.** A submission to the first release with field 20 of its spec set made the second report a divergence in that epoch, for good.

**Found by.** A tester of the second release.

**Cause.** The gateway journaled unknown fields, and the old grid skipped them. The new grid knew them, and cleared only some under the old rules.

**Fix.** `scripts/record-fields` lists the fields that each release knew. Under its semantics, the grid drops every other one from the encoded input,
so a new field needs no guard, and one that holds garbage is not even parsed. An input is decoded at its seal if that may bring other rules.
Gateways refuse a spec with a field that they do not know. The control lane's leader drops those of agents and workers, which may be of a later release.

One difference between the releases stays: the second logs a rejection if a journal node sends one of its new kinds under the first rules.
Only its own nodes can have done so, so its behaviour is kept.

**Cost.** One more pass over each of the grid's inputs, under earlier rules only.

**Tests.** `TestEarlierRulesIgnoreEveryFieldThatTheirReleaseLacked`, which finds new fields by itself; `TestEveryEarlierVersionHasItsSchema`;
`TestASpecThatTheRulesCannotReadStartsNoJob`; `TestNoUnknownFieldOfAnAgentOrWorkerIsSaved`.
