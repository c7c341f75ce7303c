# `diff` called a bug `fixed` that another one hid

**Found by** independent testing of the clients.

**How it showed.** An unchanged race or use after free was `fixed` once a new one preceded it. After the first of two equal lines was fixed,
the second was `fixed`. Spaces in an assertion made it `new`.

**Cause.** A step reports only its first access to a byte, and a schedule one use after free per pair of threads. Equal lines are numbered,
so the second took the first one's ID. The ID had the expression as written.

**Fix.** Such a bug is `unverified` beside any new memory bug, or beside a known bug in equal lines. The ID omits the expression's spaces.
The cost is more `unverified`.

**Test.** `test_bug_that_another_one_hides_is_not_fixed`; `test_bug_stays_known_after_an_unrelated_change`.
