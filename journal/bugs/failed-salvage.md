# A salvage copied nothing from a large store

**Found by** independent testing of the cluster's histories.

**Symptom.** After one flipped bit in the log of a local store of 480 MiB, `list` showed no run. A kill or a full disk during the
salvage did the same to a small store.

**Cause.** `RepairDB` refuses table files whose sequence numbers overlap. Its failure was ignored, and the store was marked as salvaged.

**Fix.** `force_consistency_checks = false` did not help, since Debian's build always checks. The salvage now reads each table file
by itself, and each log through a repair of its own. It changes none of them, and any failure other than damage makes it start again.
Objects are immutable, deletions are permanent and catalog records have versions, so the order of the files does not matter.
A damaged block no longer discards its whole table file.

**Test.** `test_salvage_reads_tables_with_overlapping_sequence_numbers`, `test_salvage_is_repeated_after_a_full_disk`.
