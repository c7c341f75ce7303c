# A race on the duration of nanosleep passed (K8)

- **Found by:** a lead of an independent tester.
- **Symptom:** A thread changed the `timespec` of another thread's sleep without a finding.
- **Cause:** The runtime's `clock_nanosleep` read it unchecked.
- **Fix:** It checks the read.
- **Test:** tests/semantics/test_libc_races.py.
