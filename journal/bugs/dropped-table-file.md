# A storage node that had dropped a table file never recovered it

**Found by** independent testing of restores.

**Symptom.** After one flipped bit in the MANIFEST, or a backup copied over its directory, a node was `healthy` without the objects of a run.
With two such nodes, replacing the third disk lost the run.

**Cause.** RocksDB opened the older MANIFEST state and replayed the newest log over the gap. That log had the run's running totals, which repair trusted.
A gap could also leave a reference count too low, so that a later deletion removed a shared block.

**Fix.** Three checks, each of which leads to the salvage and recovery of a damaged store:

- Write batches are numbered, which detects any gap. RocksDB's `track_and_verify_wals_in_manifest` does not cover the live log (its pull request 10330),
  and 7.8 has no check for gaps.
- Each start recomputes the totals and reference counts from the objects' keys. This also finds the gaps that earlier releases left.
- The scrub checks that each referenced block exists.

The manual now says how to copy and restore a directory.

**Cost.** Each start opens the store twice, first for reading, and reads one key per object. The scrub reads blocks twice. Neither was measured on a large store.

**Test.** `StorageTest.RecoversKeysThatItsTotalsCountButItsDiskLacks`, and the fault scenario `damage_storage_files`.
