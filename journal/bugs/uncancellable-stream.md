# A stream with the mode "c" was a cancellation point

- **Found by:** independent testing; a regression of b6e2aa4.
- **Symptom:** A cancelled thread ended in `fopen(path, "wc")` under a mutex, which was a false deadlock.
- **Cause:** `fopen`, stream reads and every `write` of libc were cancellation points, whatever the mode.
- **Fix:** The calls on such a stream disable cancellation. `fflush(NULL)`, which names no stream, does not.
- **Tests:** `uncancellable_stream.c` in tests/regressions.
