# Unordered calls of readdir on one DIR passed

- **Found by:** independent testing.
- **Symptom:** Two threads listed one stream without a lock, and without a finding.
- **Cause:** Each call was a read of the stream, although it may overwrite the entry that another call has returned.
- **Fix:** It is a write.
- **Test:** tests/semantics/test_libc_races.py.
