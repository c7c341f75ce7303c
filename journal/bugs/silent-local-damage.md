# One flipped bit silently dropped a finished local run

**Found by** independent testing of the operator's tools.

**Symptom.** After a flipped record length in the MANIFEST or the log, or a removed log, `list` showed 2 of 3 runs with no message.

**Cause.** RocksDB takes such a record for a torn last write, and then removes the files that it no longer knows. Nothing else recorded what had been synced.

**Fix.** The file `SYNCED` has the number of the last synced batch. The store is checked read-only, so a command exits with 4 and changes no file.
Its message names the renaming that salvages any kind of damage.
After a salvage, commands warn until the old files are removed.

**Cost.** One unsynced file write per commit. A power loss can therefore leave the number a few seconds old. For a store of an earlier release, see
damage-in-old-store.md. A copy of a directory that is in use may be refused, and then needs the salvage.

**Test.** `test_lost_writes_are_reported_and_the_rest_is_salvaged`, and the two tests after it.
