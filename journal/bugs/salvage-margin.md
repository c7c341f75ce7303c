# A needless salvage that did not fit locked an intact store

**Found by** independent testing of the operator's tools.

**Symptom.** With slightly more than twice the store's size free, every command exited with 4.

**Cause.** The test for space used the compressed size, but a commit needs twice the uncompressed size of its batch.

**Fix.** The test adds 64 MiB and a second reserve. Below that, the store is [checked without a copy](unchecked-old-store.md).
If that check leaves it read-only, [a smaller margin](fitting-salvage-skipped.md) applies.

**Test.** `test_torn_write_of_an_earlier_release_blocks_no_deletion`.
