# `retention_disk_mib` deleted runs far below the limit

**Found by** independent testing of the operator's tools, and independent testing of the cluster's histories.

**Symptom.** 9 of 12 runs were deleted while the nodes held a third of the limit.

**Cause.** Retention summed the sizes of the runs, each of which includes its shared blocks, uncompressed.

**Fix.** Each node measures its current table files and write buffers. The leader deletes one run, and measures again. It ignores a node
that has not yet received or compacted a deletion. Pending compactions are stored, so a restart or a failure no longer forgets one.

**Cost.** One compaction separates two deletions. For a minute after an excess, the leader asks for the status twice a second.

**Test.** `RetentionTest`, and the fault scenario `exceed_disk_limit_with_shared_files`.
