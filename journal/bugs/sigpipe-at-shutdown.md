# `SIGPIPE` at the end of a stress test blocked the root

**Found by** independent testing of the scheduler's fixes. It was a regression of those fixes, and was not released.

**How it showed.** The root was `blocked`, where the signal is a bug.

**Cause.** The signal had become a failed check (sigpipe-after-stall.md), and no control schedule could judge the preceding work.

**Fix.** Only a stall excuses that signal.

**Test.** `sigpipe_at_shutdown.c` in tests/regressions.
