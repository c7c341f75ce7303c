# A race on the first byte of a once flag passed

- **Found by:** a code review.
- **Symptom:** No finding for a plain write that was unordered with `pthread_once`.
- **Cause:** The byte was exempt because monitored code loads it from the guard of a local static.
- **Fix:** Only the monitoring processes exempt it.
- **Tests:** `once_flag_first_byte.c` in tests/regressions.
