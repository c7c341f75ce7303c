# A false overflow of an array named `rel`

**Found by** independent testing of the fixes of the memory checks. It was a regression of those fixes, and was not released.

**How it showed.** A correct program with an array of that name had a `buffer_overflow`.

**Cause.** The array's section, which is named after it, was a shared one.

**Fix.** The section's name gets a suffix.

**Test.** `array_named_rel.c` in tests/regressions.
