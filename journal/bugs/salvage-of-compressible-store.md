# A salvage of compressible data did not fit, and locked the store

**Found by** independent testing of the storage fixes, as a risk of [the smaller margin](fitting-salvage-skipped.md).

**Symptom.** An old store of 3.4 MiB with a dropped table file and 150 MiB of compressible input had 34 MiB free above the reserve.
Every command exited with 4 until there was more space. Nothing was lost.

**Cause.** The margin was eight times the compressed size, but the log and the write buffers of the new store hold uncompressed data.

**Fix.** The margin is three times the uncompressed size, from the table files' properties, up to 64 MiB. With less space, the store is read-only.
That store is now salvaged with 71 MiB free, on file systems of 256 MiB and 2 GiB.

**Cost.** The margin is an upper bound, so a compressible store can stay read-only although its salvage would just have fitted.

**Test.** `test_compressible_store_stays_readable_while_its_salvage_does_not_fit`.
