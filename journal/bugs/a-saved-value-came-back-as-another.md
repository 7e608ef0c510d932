# A saved value came back as another

**How it showed.** `save` turned `{0: 510}` into `{"0": 510}`.

**Cause.** JSON has only text for keys, and only lists.

**Fix.** The record keeps [the value's form](../saved-forms.md).

**Test.** `test_a_value_keeps_what_json_has_no_words_for`.
