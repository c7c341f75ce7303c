# `delete` freed no space on a small disk after an upgrade

**Found by** independent testing of the storage fixes.

**Symptom.** On a store of c361bf4 with 60 of 256 MiB free, deleting runs freed nothing.

**Cause.** RocksDB compacts all of levels 0 and 1 at once, and the earlier options let those exceed the free space.

**Fix.** Such a store opens without automatic compactions, whose failure would stop manual ones too, and enables them once they fit. A deletion first merges
the newest files that fit. It then moves level 0 down file by file, oldest first, and keeps the lower levels within their target sizes.

**Cost.** The whole of level 0 is rewritten once. For a single table file that exceeds the free space, see table-exceeds-free-space.md.

**Tests.** `test_deletion_frees_space_if_level_0_exceeds_the_free_space`, which was an expected failure, and the test after it.
