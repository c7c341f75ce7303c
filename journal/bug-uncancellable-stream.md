# A stream with the mode "c" was a cancellation point

- **Found by:** an independent tester; a regression of b6e2aa4.
- **Symptom:** A cancelled thread ended in `fopen(path, "wc")` under a mutex, which was a false deadlock.
- **Cause:** `fopen`, stream reads and every `write` of libc were cancellation points, whatever the mode.
- **Fix:** `fopen`, `fclose` and the locking calls disable cancellation for such a stream. The `_unlocked` writes and `fflush(NULL)` still do not.
- **Tests:** `uncancellable_stream.c` in tests/regressions.
