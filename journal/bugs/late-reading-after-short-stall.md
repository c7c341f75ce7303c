# A late reading after a short stall was excused

**Found by** independent testing of the scheduler's fixes. It was a regression of those fixes, and was not released.

**How it showed.** A check that failed after a stall of 1 ms and a late clock reading was a timing assumption.

**Cause.** The two together passed `max_stall`.

**Fix.** The delay only fills the rest of `max_stall`.

**Test.** `short_stall_then_late.c` in tests/regressions.
