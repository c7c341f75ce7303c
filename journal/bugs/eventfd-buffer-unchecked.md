# A race on the result of eventfd_read passed

- **Found by:** independent testing.
- **Symptom:** A thread read the result of another thread's call without a finding.
- **Cause:** libc's own `read` system calls are unchecked, since they usually fill a stream's buffer.
- **Fix:** `eventfd_read` and `eventfd_write` call the runtime's `read` and `write`.
- **Test:** tests/semantics/test_libc_races.py.
