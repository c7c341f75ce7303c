# A deleted run returned for good after an old store dropped a table file

**Found by** reading the [check of old stores](unchecked-old-store.md), and reproduced on a store built with `ldb`.

**Symptom.** A local store of an earlier release had a damaged MANIFEST and no space for a salvage. The dropped table file held only a run's deletion.
Commands warned and the file was kept, but the store became writable and was never salvaged, so `list` showed the run again.
A table file with a new run or result was not affected, since those have new keys.

**Cause.** The check asked only whether the store has each key of the file. A deletion or a change of the catalog overwrites keys.
The earlier test missed this, because its store had this release's write numbers, which are always new keys.

**Fix.** The check also looks for the two overwrites that a salvage restores: a catalog record of a higher version, and the deletion of a run.
Comparing the bytes would make a store read-only for the outdated files of an interrupted compaction, and so block `delete` on a full disk.

**Test.** `test_dropped_table_with_only_overwrites_is_salvaged_unless_outdated`.
