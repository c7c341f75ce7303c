# A cancellation just before a system call was ignored

**Found by** independent testing of the scheduler's fixes.

**How it showed.** A thread that was cancelled just before `open` or `write` still made the call.

**Cause.** The request was tested before the call's switch point.

**Fix.** It is tested after that point.

**Test.** `cancel_after_handshake.c` in tests/regressions.
