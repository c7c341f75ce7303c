# A stall and then a late reading passed `max_stall` unnoticed

- **Found by:** independent testing of the core.
- **Symptom:** A watchdog of 2 s beside a heartbeat of 1 s was a bug at `8:stall1,8:late0`.
- **Cause:** A stall counted the earlier delays, but a delay did not count the stall that it prolonged. So no control schedule ran.
- **Fix:** A delay adds the longest stall of a thread that has not run since.
- **Cost:** Control schedules for such failures.
- **Tests:** `test_late_reading_prolongs_a_stall`.

The test expected that whole program to pass, which the rules do not give. At `7:stall1,12:stall0`, the worker waits 1 s, runs its start, and waits
another 1 s. It is never runnable for more than `max_stall` without running, so the failure is a bug. The manual's advice of a watchdog above one second was wrong for that case.
