# A race on the duration of nanosleep passed

- **Found by:** independent testing.
- **Symptom:** A thread changed the `timespec` of another thread's sleep without a finding.
- **Cause:** The runtime's `clock_nanosleep` read it unchecked.
- **Fix:** It checks the read.
- **Test:** tests/semantics/test_libc_races.py.
