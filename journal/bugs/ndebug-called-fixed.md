# `diff` called an assertion `fixed` that `NDEBUG` had removed

**Found by** independent testing of the clients.

**How it showed.** One file got `-DNDEBUG` while another still called `assert`, and its failed assertion was `fixed`. So was an `abort` under `#ifndef
NDEBUG`.

**Cause.** A run recorded only whether any binary imports `__assert_fail`.

**Fix.** The wrappers' `features.h`, which `<assert.h>` includes each time, writes each state of `NDEBUG` and the translation unit's name to a
section. The configuration ID covers the most frequent state and the names of the other files. So a change in any file makes all absent bugs
`unverified`, while a new file with the usual state does not.

**Alternatives and limits.** Requiring the expression in the new binary fails for a fix that lets the compiler remove the check. Clang's pass plugin
sees no macros. A list of files per program would pass the size limit of a run with many test cases. Objects of earlier wrappers have no such section.
As for a deleted check, a check that another macro removes, or that an edit moves into a file with `NDEBUG`, looks like a fix.

Files that get their first header of libc from one precompiled header count as one file.
See also ndebug-record-breaks-build.md, ndebug-below-include-option.md and ndebug-after-last-header.md.

**Test.** `test_assertion_that_one_file_compiles_out_is_not_fixed`; `test_only_a_change_of_ndebug_prevents_a_fix`.
