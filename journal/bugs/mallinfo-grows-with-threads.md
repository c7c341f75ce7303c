# `mallinfo2` grew with each thread

**Found by** independent testing of the fixes of the models.

**How it showed.** A correct check of the heap's balance failed.

**Cause.** `mallinfo2` counted the dynamic thread vector.

**Fix.** It omits that block.

**Test.** `heap_balance.c` in tests/regressions.
