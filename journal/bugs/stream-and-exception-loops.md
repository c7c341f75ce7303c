# Two regressions in the detection of spins

**Found by** independent testing of the late repairs.

**How it showed.** `while (fputc('x', stream) != EOF) {}` on an `fmemopen` stream was a `hang`, or hid the bug behind it. A loop that polls a shared `exception_ptr`
forever was blocked, where it had been a `hang`.

**Cause.** A call on a stream had been allowed in a spin, so that a loop which logs stays one; but a memory stream fills up. The new step at the release of a
shared exception counts as a side effect.

**Fix.** A call on a stream without a descriptor is a hidden change, so `test_waiting_loop_that_logs_is_a_spin` now logs to a file. The release has a `KernelCommand` of its own, which may be part of a spin.

**Test.** stream_filled_until_error.c, stream_loop_hides_bug.c and poll_of_exception.cpp in tests/regressions.
