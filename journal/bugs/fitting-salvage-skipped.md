# A small old store stayed read-only although its salvage fitted

**Found by** independent testing of the storage fixes, as a regression of [an earlier fix](salvage-margin.md).

**Symptom.** A store of 2.6 MiB with a damaged MANIFEST listed two of three runs with 400 MiB free, and `delete` exited with 4.

**Cause.** Every salvage needed a margin of up to 576 MiB.

**Fix.** A store that would otherwise be read-only needs twice its size, one reserve, and a margin of eight times its size, up to 64 MiB.

**Cost.** Data that compresses very well exceeded that margin, which now [follows the uncompressed size](salvage-of-compressible-store.md).

**Test.** `test_small_store_of_an_earlier_release_is_salvaged_with_little_space`.
