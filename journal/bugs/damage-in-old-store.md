# A local store of an earlier release could lose a run silently

**Found by** the author of silent-local-damage.md, by reading.

**Symptom.** The three faults of that bug still dropped a run without a message if they hit before this release's first write.

**Cause.** Such a store has no file `SYNCED`.

**Fix.** Without that file, a store is salvaged if it has no write-ahead log, or if the log or the MANIFEST ends within a record. The salvage reads every
table file, keeps the old files, and makes each command warn. It also covers a damaged `SYNCED`.

**Cost.** A write that a power loss really tore looks the same, so it causes one needless salvage. Testing of this fix found that it locked an intact store on a nearly full disk, so a store without room for a copy is [checked in place](unchecked-old-store.md). A log that was cut exactly at the end of a record
equals the log of a store that never had the later writes, so nothing can detect that.

**Test.** `test_lost_writes_of_an_earlier_release_are_reported`.
