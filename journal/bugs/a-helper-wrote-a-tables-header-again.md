# A helper wrote a table's header again

**How it showed.** An independent tester (a model) mapped calls that write a header if `tell() == 0`, and remove the last call's checkpoint. The table had four headers, and old checkpoints stayed.

**Cause.** A helper noted what a call read or probed, but not that it asked where a file ends, or tried to remove a file that was missing.

**Fix.** `tell`, `seek` and `fstat` on a file that is added to, an encoding with a byte order mark, and each call that fails on a missing file all count as probes. The script computes the call itself if it has another answer.

**Test.** `test_a_helpers_call_is_not_used_if_it_found_out_something_else_about_a_file`.

**Cost.** A call that only appends still gets helpers.
