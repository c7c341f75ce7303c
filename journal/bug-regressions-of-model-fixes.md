# Bugs in the fixes of the models (core R1, R3 to R6, R8, R10, R11)

An independent tester who reviewed the fixes found these. The former release is right on all but R10. The cases are in tests/regressions.

| Symptom and test | Cause | Fix |
|---|---|---|
| A long log hid races: `long_log_hides_race.c` | A second user acquired the first one's present clock. | Only streams with callbacks release in calls without steps, each at its own time. |
| `munmap` of an alias raced with nothing: `unmapped_alias_race.c` | The detector could not tell the mappings apart. | It also sees each access at a spare address of its mapping. |
| A loop that logs was no spin, so a hang was blocked: `deadlock_beside_log_flusher.c`, `test_waiting_loop_that_logs_is_a_spin` | Its step was a side effect. | It can be part of a spin, which another thread's call on the stream ends. |
| `mallinfo2` grew with each thread: `heap_balance.c` | It counted the dynamic thread vector. | It omits that. |
| `sched_setparam` failed: `priority_of_explicit_policy.c` | A thread ignored the policy of its attributes. | It takes that policy. |
| Writing a private mapping back was refused: `private_mapping_write_back.c` | Its pages were outdated before the write. | A page is outdated afterwards, if its bytes differ. |
| A short `mprotect` missed a race: `short_mprotect.c` | Its length was not rounded up. | It is, except on the heap, where red zones would give false overflows. |
