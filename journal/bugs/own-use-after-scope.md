# A thread's use of its own variable after the scope passed

- **Found by:** a stated limit, with an expected failure.
- **Symptom:** `{ int value; pointer = &value; } *pointer` was "complete, no bugs" unless another thread made the access.
- **Cause:** The scope table is read between segments, but the owner's accesses are a set per segment, in which a scope may start and end often.
- **Fix:** The end of a scope marks the variable as freed in the shadow; its next start, or the function's return, removes the mark. The filter
  then suspects a later access, and the reporter, which sees marks and accesses in order, decides. Unlike the prototype of
  [dead-stack-variables.md](dead-stack-variables.md), variables stay on the stack and a mark is no write to the reporter, so
  "post, then destroy" stays correct and no schedule is added.
- **Against false bugs:** A frame that `throw;` or `setcontext` leaves keeps its marks, so a finding needs the marking frame in the stack of the access.
  GCC starts a scope where the variable is mentioned; without `-fno-ipa-modref -fno-ipa-reference` it could remove a loop's repeated
  `pointer = &value`, the only mention (from reading; not reproduced).
- **Cost:** Two helper calls per scope of an escaping variable, and one call per return of its function.
- **Related:** [a use after the return](own-use-after-return.md), and [variables on other stacks](variables-on-other-stacks.md).
- **Tests:** `same_thread` and `test_exactly_the_late_uses_of_the_owner_are_reported` in `tests/semantics/test_variable_lifetimes.py`.

Three examples, each run once for 15 s at bound 1 on a loaded machine, had no bug and no replayed schedule. Their CPU time per schedule, before and after all
of this release's memory checks but the unlimited offers, was 28 and 30 ms (`block_cache`), 9.2 and 6.1 ms (`ordered_index`), and 4.0 and 5.5 ms (`async_logger`).
The runs covered different numbers of schedules, so these are rough.
