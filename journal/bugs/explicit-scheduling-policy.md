# `sched_setparam` failed under an explicit policy

**Found by** independent testing of the fixes of the models.

**How it showed.** The call failed for a priority that is valid under the policy of the thread's attributes.

**Cause.** A thread ignored that policy.

**Fix.** It takes that policy.

**Test.** `priority_of_explicit_policy.c` in tests/regressions.
