# A deep result failed its dependent

**How it showed.** A job returned a list nested 199 deep, and its dependent failed at its start.

**Found by.** A developer (a model), who followed a tester's lead.

**Cause.** Results arrive in a list in a dict, and those two levels counted toward the limit of 200.

**Fix.** Under semantics 5, arguments may nest two levels deeper.

**Test.** `test_the_deepest_result_reaches_a_dependent`.
