# Sign-on

## The problem

A site with 2,000 researchers would need 2,000 files, handed out and revoked by hand. Tokens never expired, every
operator read every job, and no log said who had read one.

## What was chosen

**A login is one token, renewed in place.** `reprise login` gets an ID token and a refresh token from the provider, by the device flow or
by a browser with PKCE. It makes two secrets, a token and a renewal key. The grid keeps the token's hash, and the refresh token encrypted
under the key with AES-GCM. Clients present `TOKEN+KEY`. Once half the lifetime is over, a gateway that is given the key asks the provider
again, and journals the new expiry, role and projects. A request waits for that only if its token has expired. An open stream renews too.

Providers may end a login whose refresh token is used twice. So a gateway first journals a claim, which the grid takes only for the next
revision, and which other gateways respect for 15 s from when they see it. If the claimant dies after the provider has answered, its user has to log in again.
So may one whose last renewal a recovery has given up.

Only this design was built. The others were rejected on paper:

| Option | Why not |
|---|---|
| Check the provider's JWT on every call | An outage stops everyone within minutes, nothing can be revoked, and replay cannot see groups. |
| A new token at each renewal | 2,000 people would make 35 million tokens a year. Streams, pickled clients and replay's machines would hold dead ones. |
| The refresh token in `client.json`, under a lock | Go and Python each need OAuth, a thread that survives forks, and a lock that works on NFS and Windows. A copied or read-only file breaks at the first rotation. |

The cost is that a stolen file works until the provider, `logout` or an operator ends it, as any refresh token does. Whoever has both an
old file and the journal can read the refresh tokens of that login. A person's last `logout` [revokes its own](bugs/logout-left-the-refresh-token.md).

## Rules

- **Outages.** An OAuth error about the person, or the loss of all groups, ends the token at once. No answer, a status of 408, 429 or 5xx, or an OAuth error that says the same, extends it, up to `outage_grace` past the lifetime of the provider's last word. Meanwhile it makes no token, not even a short one, which could make another. Any other failure leaves it to expire, and it can still be renewed. Nodes ask the provider nothing when they start.
- **Clocks.** Gateways judge expiry by their own clocks, as for certificates, since logical time stands still without a majority.
- **Names.** Many providers let people change `preferred_username`. So the grid gives each issuer and subject one name, their first. `operator` and the names in `projects` are reserved, and `email` counts only if it is verified. A name that has had tokens, owns jobs or has a quota with other members goes only to one who shows a valid token of that name. Revoking frees no name unless the operator asks, since the name's jobs pass with it.
- **Projects** belong to the person, and not to a token, so a job keeps its payer after its owner's token has gone. They change at the next login or renewal.
- **Schedules** outlive tokens, as a nightly calibration must outlast a holiday. `token revoke --user` ends them. A provider's refusal only pauses them until the next login, since it also refuses when its own session is over. Such a refusal changes nothing while a later login is valid.
- **Renewals are not pushed** to gateways, since news of tokens holds up every request until the table is read again. Busy gateways read it each second.
- **Maintainers** have a list of paths, so a new method is closed to them. They make no token, act for nobody, free no name and add no member to a project, since each of those leads to a job. They see bookings and usage, and cancel jobs. Whoever can read a node's disk or `ca.key` needs no token.

## Bounds

| State | Bound |
|---|---|
| Tokens | 16 logins a person; another replaces the one that expired first. Any token goes 30 days after its expiry, and the grid then refuses to grant it again. |
| The log of changes that gateways read | Twice the table |
| Revocations in nodes' memory, in their `operators` files and among the archive's notices | The same 30 days |
| People | One small entry for each name that has ever been used |
| A gateway's log of access | An event stands for its repeats for 10 minutes. Each user has 1,000 lines and then one in 10 s, all strangers being one user. The node has 20,000, and then one a second, which is about 25 MB a day. Reads and refusals each have these allowances. The rest are counted by user and job's owner, as `more_times`, and [their jobs listed](bugs/the-access-log-only-counted-reads.md). |

`reprise acts` filters the grid's verified records in the command. It finds `--since` by bisecting epochs, and its time follows the span that it lists.

## Tests

They run against ZITADEL's provider library, which shares no OpenID code with the relying party, and refuses a spent refresh token.
No commercial provider has been tried.

## Second reading

| Tried | Result |
|---|---|
| A first login with a name that had plain tokens, or was revoked | It [got that name's jobs](bugs/a-login-could-take-anothers-name.md). Fixed. |
| `token revoke --user` with a schedule | The schedule stayed. It now ends. |
| Gateways' clocks over 15 s apart, by reading | One took a live claim for abandoned, and spent the refresh token again. Each now times claims itself, so an expired token whose claimant died waits 15 s. |
| Wrong renewal keys, and `LogOut` without a known token | Each cost the grid a query. 2,000 of each now cost under 100. |
| 1,000 refusals, and then a read | The read had no line, and its count named no owner. Fixed, as is an export's silence about the earlier jobs in it. |
| 28 commands as a maintainer | None showed a job's name, arguments or error. `checkpoint` failed, and now waits by the cluster's status. `checkpoint --list` needs an operator. |
| A script of 20 s, with a token of 12 s | It succeeded on a runner. `reprise run` was interrupted, and said how to resume. |
| 13 commands that read a job, as an operator | Each was logged. |
| `acts` over 4,500 epochs with 10,000 jobs | 0.12 s, on two shared cores |

Names that differ by case are different people. A name that is only in a share or a quota goes to the first newcomer with it.

Sign-on had weakened no test. Two now free a name by asking for that.
