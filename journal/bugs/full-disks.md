# Full disks blocked the commands that free space

**Found by** independent testing of the operator's tools.

**Symptom.** `cancel` never returned, and `delete` demanded it. After a restart no command worked. On one machine every command hung.
`cluster status` said `healthy`.

**Cause.** A seal writes artifacts, which a full node refused. A node that could not copy the last chunks never caught up, and the catalog needed that too.
The local server greeted no client before the seal. By reading, a compaction could also need more than the reserve.

**Fix.** Seals, and a recovery that lacks little, may use the reserve. Catching up with the catalog is separate from catching up with the chunks.
A stopped run whose seal keeps failing can be deleted, and its waiting clients get the cause. A local `run` ends after 10 s of a full disk.
RocksDB's file sizes follow the reserve, and a store without any space opens read-only. A full node is `faulty`.

**Cost.** Table files and write buffers have 16 MiB instead of 32; the effect on throughput was not measured. An object needs twice its size free.
If no majority can catch up, `cancel` stops the run and [ends without its report](cancel-waits-for-seal.md).

**Test.** `FullDiskTest`, the fault scenario `restart_with_full_disks`, and `test_full_disk_ends_the_run_and_deletion_frees_space`.
