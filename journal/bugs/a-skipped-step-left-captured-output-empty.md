# A skipped step left captured output empty

**How it showed.** Under `%%capture`, or `redirect_stdout` to a `StringIO`, a resume lacked what a step had printed. A script that read numbers from that text went on with other ones, and nothing said so.

**Cause.** The text went neither to the job's log nor to a variable that the step could reach, so the step seemed to have changed nothing.

**Fix.** The position of a `StringIO` that stands for `sys.stdout` or `sys.stderr` is among the settings that are compared around a step. One that moves it runs again, on its recorded answers.

**Test.** `test_what_a_step_prints_is_captured_in_a_resume_too`.
