# A false overflow after `longjmp` from a large frame

**Found by** independent testing of the fixes of the memory checks. It was a regression of those fixes, and was not released.

**How it showed.** A correct program had a `buffer_overflow` after a `longjmp` from a frame above 32 KiB.

**Cause.** Only that much of the stack was unmarked.

**Fix.** The whole table is unmarked.

**Test.** `stale_red_zone.c` in tests/regressions.
