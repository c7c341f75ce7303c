# A short `mprotect` missed a race

**Found by** independent testing of the fixes of the models.

**How it showed.** An unordered access to the rest of the page passed.

**Cause.** The length was not rounded up to a page.

**Fix.** It is, except on the heap, where red zones would give false overflows.

**Test.** `short_mprotect.c` in tests/regressions.
