# Retention counted write buffers uncompressed

**Found by** independent testing of the storage fixes, by reading.

**Symptom.** Near `retention_disk_mib`, a run could be deleted although the next flush would have put the node below the limit.

**Cause.** The measurement added the size of the memtables to that of the compressed table files.

**Fix.** The status request that precedes a deletion names the limit. A node whose buffers alone put it above that flushes them first.

**Cost.** Additional small flushes near the limit.

**Test.** `RocksDbDiskTest.UncompressedWriteBuffersExceedNoLimit`.
