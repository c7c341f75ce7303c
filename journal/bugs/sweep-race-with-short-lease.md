# A race with a sweep was excused for a short lease

**Found by** independent testing of the scheduler's fixes. It was a regression of those fixes, and was not released.

**How it showed.** A race with a sweep was a timing assumption, although the lease lasted only 10 ms.

**Cause.** Control run 4 of lease-beside-periodic-timer.md gave the stalled thread the whole stall as a lead.

**Fix.** The lead omits `max_stall`.

**Test.** `sweep_with_short_ttl.c` in tests/regressions.
