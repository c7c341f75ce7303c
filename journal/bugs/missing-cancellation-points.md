# Streams and fortified calls were no cancellation points

- **Found by:** independent testing of the models and of the core.
- **Symptom:** A cancelled thread passed `fflush`, `fprintf`, `fopen`, `fallocate` or `__open_2` under a mutex, so a deadlock was missed. `syscall(SYS_fdatasync)` gave a false one.
- **Cause:** The lists of calls were incomplete. The compiler wrappers turn `_FORTIFY_SOURCE` off, but a prebuilt library may use it.
- **Fix:** Every `write` of libc is a cancellation point, and so are the reads of locking stream calls, `fopen`, and the fortified forms of `open` and `read`. `syscall` is none.
- **Tests:** tests/semantics/test_cancellation_points.py compares each call with a native run.

[The remaining stream calls](unlocked-calls-ignore-cancellation.md) were fixed later.
