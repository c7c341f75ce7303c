# A salvage dropped intact runs, and its lost chunks failed every later baseline

**Found by** independent testing of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| One flipped bit lost 6 of a table file's 7 runs | After damage, the scan went on at the next run that the same file named, and most files name none | Every scan of the salvage goes on at the first readable key, which a binary search finds |
| `run --baseline latest` then always exited with 4 | A missing chunk was "unavailable", also on the only copy | There it is "not found", so the program is explored again |

**Cost.** Up to about 2,000 reads per damaged block.

**Tests.** `RocksDbDiskTest.SalvageLosesOnlyTheDamagedBlocksOfATable` and `test_baseline_with_a_lost_chunk_is_explored_again`.
