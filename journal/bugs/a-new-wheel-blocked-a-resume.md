# A new wheel blocked a resume

**How it showed.** An independent tester (a model) added a platform's wheel, or `1.0+cpu`, to an index from which a job had locked `1.0`. Its resume failed with a hash mismatch.

**Cause.** uv chooses a version's best wheel before it looks at hashes, and `==1.0` admits local versions.

**Fix.** Of a folder of wheels, uv is shown only those with the locked hashes. A local version that it trips over is barred, and it is asked again.

**Test.** `test_a_resume_takes_its_own_wheel_though_the_index_has_gained_a_better_one`.

**Cost.** An index over HTTP that states no hashes can still block a resume with a better wheel of the same version.
