# A skipped step lost its captured plot

**How it showed.** An independent tester (a model) called a step that displays a plot under `%%capture`. After a resume, the capture was empty. Text that went to a log handler's `StringIO`, to the script's own `sys.stdout`, or to `catch_warnings` was lost likewise.

**Cause.** Only the notebook's own publisher, and a `StringIO` in place of a standard stream, were compared around a step.

**Fix.** So are IPython's capturing publisher, the streams of log handlers, the script's own streams and handlers, and recorded warnings.

**Test.** `test_so_is_what_it_displays`, `test_what_a_step_prints_logs_or_warns_of_is_kept_in_memory_in_a_resume_too`.

**Cost.** Such a step runs again.
