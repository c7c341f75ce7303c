# gdb showed main's thread-local variables in every thread

- **Found by:** independent testing of reused thread-local storage; the reproduction showed the wider cause.
- **Symptom:** At a stop of `replay --gdb`, `print variable` gave main's value of a `thread_local` variable in another thread.
- **Cause:** gdb follows the `%fs` base, which the host sets to main's after each segment.
- **Fix:** Each kernel thread of the debug machine sets its guest thread's base, or the reused one, before it waits or stops.
- **Test:** `test_each_thread_has_its_own_or_its_reused_thread_local_storage` in tests/debugging/test_gdb.py.
