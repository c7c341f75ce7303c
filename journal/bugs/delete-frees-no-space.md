# `delete` freed no space on a nearly full disk

**Found by** independent testing of the cluster's histories.

**Symptom.** 12 runs used 194 MiB of 256, and still did after the deletion of 4.

**Cause.** One compaction rewrote the blocks of all runs before it removed a file. It failed with ENOSPC, and was never repeated.

**Fix.** The sizes of files, levels and compactions follow the reserve. A pending compaction is stored, and repeated until it succeeds.

**Cost.** See full-disks.md.

**Test.** `test_deletion_frees_space_beside_files_that_exceed_the_free_space`.
