# `diff` called a race `fixed` that a race on two variables hid

**Found by** independent testing of the clients and the operator's tools. With a new race, it was a regression of fac8b87.

**How it showed.** `bytes += 100` raced in both versions. The new one first called one helper for `calls` and for `bytes`, and the old race was `fixed`,
whether the helper's race was new or known.

**Cause.** Only a new race on the same variable counted as [hiding](hidden-bug-called-fixed.md) the old one. But the helper's two races are one bug,
whose message names only `calls`.

**Fix.** A race keeps every signature of its location, in one schedule or across them. A bug with several counts as a race on any variable, and
known bugs count too. Dropping the comparison of variables would have been simpler, but no race would then be `fixed` until the program's last one is.

**Cost.** That still happens on the heap, where a race has no variable, and among uses after free or overflows: a real fix beside a remaining one is `unverified`.

**Test.** `test_bug_that_another_one_hides_is_not_fixed`; `test_known_race_may_hide_another_if_it_has_several_variables`.
