# `delete` freed nothing in a table file above the free space

**Found by** the author of level-0-exceeds-free-space.md.

**Symptom.** With 5 MiB free, deleting a run of 10 MiB freed 4 KiB.

**Cause.** The file was rewritten without the deletion, which is in a newer file, so the copy had its full size.

**Fix.** Such a file is compacted together with the newer files of level 0.

**Open.** This fails if the remaining data exceeds the free space: with 6 of the 10 MiB still in use, it frees nothing. RocksDB changes no table file in place, so the copy
must exist before the original goes. Holding it only in memory would lose stored runs in a crash. The compaction is repeated until there is space.

**Test.** `test_deletion_frees_space_in_a_table_that_exceeds_the_free_space`; its second case is an expected failure.
