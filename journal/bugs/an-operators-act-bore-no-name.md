# An operator's act bore no name

**How it showed.** An operator submitted a job with `--as ada`. Its signed evidence named only Ada. No record said who had cancelled a job, made a token or set a quota.

**Found by.** Testers, as an operator and as a researcher, on the running system.

**Cause.** Authentication replaced the operator by the researcher, and a control input had no field for either.

**Fix.** Authentication keeps an author: the token's holder and id, and whom it acts for. The one function that packs a gateway's control inputs puts that in each, and the grid logs it as an `act` before it looks at the kind.
A job's description and its own log have the authors of its submission and cancellation, so evidence signs them and replay derives them. A field in each kind of input would have let a new kind go without.
A change to the topology or to a device gets a control input that only logs it. The lane's leader adds the first itself, because a gateway's would be refused on full disks, when new nodes are most needed.

**Tests.** `TestEveryControlInputNamesWhoSentItAndForWhom` and `TestEveryKindOfControlInputIsLoggedWithItsAuthor` both go through every kind in the schema.

**Cost.** About 30 bytes in each such input, start and job, and one more record of the grid for each input.

**Limits.** Jobs from before semantics 4 have no author. Declaring a node lost needs no leader, so only a node's log names who did. Messages to jobs name only a session.
