# Atomics did not order calls on files

- **Found by:** independent testing of the verdicts.
- **Symptom:** A reader that loaded a meta page from its mapping had a false race with `pwrite`. A read tore a write although a relaxed
  store had announced its end.
- **Cause:** A write to mapped bytes released no clock. A write counted as in progress unless happens-before ordered it.
- **Fix:** Such a write is a release store to the atomics among its bytes, and a read of mapped bytes acquires them. While a write can be in
  progress, the host records which stores are read, and offers no torn read if a chain of reads and edges leads from the write to the
  reader.
- **Cost:** A list entry per atomic operation after a write that crosses a page boundary, until the next sleep or timeout ends.
- **Tests:** `meta_page_after_pwrite.c` and `torn_read_after_completed_write.c` in tests/regressions; `pread_of_mapped_release_store.c`,
  `read_after_relayed_store.c`, `torn_read_after_relayed_store.c`.
