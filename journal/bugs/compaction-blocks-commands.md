# A compaction that did not fit hung every local command

**Found by** independent testing of the storage fixes. The fix in delete-frees-no-space.md caused it.

**Symptom.** On a store of c361bf4 with 60 of 256 MiB free, the third or fourth `delete` never returned, and neither did any later command.

**Cause.** Level 0 was larger than the free space, and each failed attempt added files to it. From about 20 files on, `CompactRange` waited for
an automatic compaction that could not succeed. The server's exit waited for that call, and each start repeated it.

**Fix.** Neither a manual compaction nor a write waits for level 0.

**Cost.** A long level 0 no longer slows writers down. Such a store freed no space until [a later fix](level-0-exceeds-free-space.md).

**Test.** `test_commands_end_while_no_compaction_fits`.
