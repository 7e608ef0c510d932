# The unset part of an array stopped a resume

- **Found by** an independent tester (a model).
- **How it showed.** A step was given a half-filled `numpy.empty` array. Its job could neither resume nor be rerun.
- **Cause.** A resume stopped if the bytes of an argument differed, and nothing tells unset bytes from data.
- **Fix.** Only an array's type and shape stop a resume. If its content differs, the step runs again on its recorded answers. So it does for the folder of a whole path, which may or may not follow the script.
- **Test.** `test_a_step_runs_again_if_the_unset_part_of_an_array_differs`
- **Cost.** Such a step runs again in most resumes.
