# A suspended job broke the last release's Python package

- **Found by** reading a restored cluster's jobs with the package of 794c98bf.
- **How it showed.** `ValueError: 'suspended' is not a valid State`, from any call whose answer held such a job, so from whole lists too.
- **Cause.** That package turns `shown_state` into an enumeration, and the cluster sent a new word.
- **Fix.** The API says `waiting`, and `waiting_for` names `reprise confirm`. This release's clients show `suspended` when `setback` says so.
- **Test.** `TestARestoreKeepsTheCalendar`, and `test_suspended_state.py`.
