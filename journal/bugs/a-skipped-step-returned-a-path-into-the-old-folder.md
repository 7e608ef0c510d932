# A skipped step returned a path into the old folder

- **How it showed.** A step wrote a file beside the script, and returned its path. A resume elsewhere put the file back, but looked for it in the old folder.
- **Cause.** The result was saved as it was.
- **Fix.** A `Path` or text in a result that begins with one of the script's folders moves with it, unless only the old folder has the file. What the script emits of it gets the recorded text back.
- **Not chosen.** Running the step again would repeat hours of work after each crash of a runner, and stop any script whose step names a file after the time.
- **Test.** `test_a_skipped_steps_path_leads_into_the_present_folder`
- **Limit.** A path within a longer text, or in bytes, does not move.
