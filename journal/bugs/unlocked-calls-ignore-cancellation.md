# freopen, tmpfile and unlocked reads were no cancellation points

- **Found by:** the review of [an earlier fix](missing-cancellation-points.md).
- **Symptom:** A cancelled thread passed these calls, so a deadlock was missed. It ended in an `_unlocked` write to a stream with the mode "c", where glibc continues.
- **Cause:** Their wrappers had no `CancellationScope` and no `CancellationBlocker`. The inline `getc_unlocked` and `putc_unlocked` call `__uflow` and `__overflow`, which had no wrappers.
- **Fix:** They have them.
- **Tests:** five cases of tests/semantics/test_cancellation_points.py, which compares each with a native run.
