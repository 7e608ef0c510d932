# Compressed logins starved a node

**How it showed.** Without a token, each `LogIn` of 117 KB unpacked to 120 MB before it was refused. 24 such callers made a trivial job fifteen times slower.

**Found by.** An independent tester (a model).

**Cause.** Connect takes gzip by default, and each of nine services listed its own options. Only two lists turned it off.

**Fix.** Every service is mounted with `serving.Options`.

**Test.** `TestNoServiceUnpacksARequest`.

**Cost.** None: no client of ours compresses requests.
