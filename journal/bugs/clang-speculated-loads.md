# False races from loads that Clang speculates

**Found by** independent testing of the verdicts.

**Symptom.** `const long& index = is_leader ? commit_index : snapshot_index;` raced on `commit_index` although `is_leader` was false.

**Cause.** SROA and InstCombine turn a load through one of two pointers into loads through both, also for ThreadSanitizer. The plugin undid
that at the end of the pipeline, but only if both loads were left. The load of a local variable or a constant is gone by then.

**Fix.** Directly after each run of those passes, the plugin finds their new loads by name, and makes each read a constant unless its value
is selected. That covers branches and `switch` statements too, and replaces the late rewrite, which also merged loads that the source did make.

**Test.** The scenarios `unselected_pointers`, `selected_pointer` and `kept_pointer` of `tests/semantics/test_optimizations.py`.
