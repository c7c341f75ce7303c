# A waiting loop that logs was no spin

**Found by** independent testing of the fixes of the models.

**How it showed.** A hang beside such a loop was `blocked`.

**Cause.** The step of its call on the stream was a side effect.

**Fix.** That step can be part of a spin, which another thread's call on the stream ends.

**Test.** `deadlock_beside_log_flusher.c` in tests/regressions; `test_waiting_loop_that_logs_is_a_spin`.
