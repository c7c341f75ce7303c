# Two mappings of one page were unrelated memory

- **Found by:** independent testing of the verdicts, and independent testing with public code.
- **Symptom:** A process-shared condition variable deadlocked, a mutex gave false races, and real races and stale reads between the mappings
  passed.
- **Cause:** Only the bytes were shared. The host keyed everything by virtual address.
- **Fix:** `PageAliases` gives each shared page the address of its oldest mapping, which keeps the waiters and clocks from before the second
  mapping. Pending operations on a read-only mapping move when it becomes an alias. `mremap` with a size of 0 is covered too.
- **Cost:** None for other programs; these were never memoized.
- **Tests:** `two_mappings_*.c` in tests/regressions; `clients_map_and_unmap.c`, `waiters_before_writable_mapping.c`,
  `stale_read_through_alias.c`, `store_through_read_only_alias.c`.
