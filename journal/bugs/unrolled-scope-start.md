# A false use after scope in an unrolled loop

**Found by** independent testing of the fixes of the memory checks. It was a regression of those fixes, and was not released.

**How it showed.** With GCC -O2, a correct loop that stores the address of its local variable had a use after scope.

**Cause.** Unrolling removed an iteration's only mention of the variable, so its scope did not start again.

**Fix.** A variable whose address is stored gets explicit starts.

**Test.** `repeated_address_store.c` in tests/regressions.
