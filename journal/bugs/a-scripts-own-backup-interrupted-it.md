# A script's own backup interrupted it

**How it showed.** An independent tester (a model) saved an input database with `Connection.backup`, or wrote it under an authorizer of the script's. The job stopped as if another program had changed it. No release had this.

**Cause.** [A fix](a-changed-input-did-not-interrupt.md) caused it: only our authorizer ended the watch.

**Fix.** So do `backup`, `blobopen`, `set_authorizer`, a `factory`, and the pragmas that write without a value.

**Test.** `test_a_script_may_change_its_database_in_any_way`.

**Cost.** In a job with inputs, `sqlite3.connect` returns a subclass, which `type(c) is sqlite3.Connection` shows. A backup from a connection of the script's own class is still unseen.
