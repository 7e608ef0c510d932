# An input database's connection had another type

**How it showed.** An independent tester (a model) found that `type(c) is sqlite3.Connection` was false in a job with inputs. A fix had caused it, and no release had it.

**Cause.** Connections are of a subclass, which sees the writes that pass by SQLite's authorizer.

**Fix.** The script knows that class as `sqlite3.Connection`. Its own factories thus derive from it, so their backups are seen too.

**Test.** Two rows of `test_a_script_may_change_its_database_in_any_way`.

**Cost.** None.
