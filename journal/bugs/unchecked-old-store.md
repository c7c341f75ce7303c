# An old store on a full disk lost writes silently

**Found by** reading the repair of the [needless salvage](damage-in-old-store.md), which skipped the check.

**Symptom.** Without space for a copy, a damaged log dropped a run with no message, and opening removed the damaged file.

**Cause.** The salvage was the only reaction to a possible loss.

**Fix.** Hard links in `store.salvaged` keep the logs, the MANIFEST and the table files that it does not name, so each command warns. If such a table file has a key
that the store lacks, the store stays read-only, and is salvaged once there is space. A store with only a torn write stays writable, so `delete` works.

**Cost.** The kept log occupies its space until the user removes it.

**Test.** `test_lost_writes_of_an_earlier_release_are_reported_on_a_full_disk`.
