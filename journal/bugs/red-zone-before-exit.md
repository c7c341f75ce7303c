# An array had no red zone before `exit`

**Found by** independent testing of the fixes of the memory checks.

**How it showed.** An overflow of a local array passed in a function that ends with `exit`.

**Cause.** Arrays were found by the clobbers at the ends of their scopes, which such a function lacks.

**Fix.** The declarations count too.

**Test.** `overflow_before_exit.c` in tests/regressions.
