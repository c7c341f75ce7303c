# A nested call ended the cancellation point of the outer one

- **Found by:** independent testing.
- **Symptom:** `fopen` ignored a pending cancellation if the program's `malloc` had called `open` inside it. The native program was cancelled there.
- **Cause:** `CancellationScope` cleared its flag instead of restoring it.
- **Fix:** Only the outermost scope clears it.
- **Test:** `nested_cancellation_point.c` in tests/regressions.
