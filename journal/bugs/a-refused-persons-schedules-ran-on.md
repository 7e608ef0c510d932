# A refused person's schedules ran on

**How it showed.** Someone whom the identity provider had disabled kept their projects, and their schedules kept starting jobs.

**Found by.** A reader of the design (a model).

**Cause.** A refusal ended only the login that had asked.

**Fix.** The grid notes the refusal of the person. That drops their projects, and their schedules miss their times, with that reason, until they log in. A refusal that may only mean that one session is over counts for nothing while a later login is valid.

**Test.** `TestARefusalPausesSchedulesAndDropsProjectsUntilTheNextLogin`.

**Cost.** The provider is asked only when a login is used, so someone who never calls again is not noticed; `token revoke --user` is still the way to end a leaver's work.
