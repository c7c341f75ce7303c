# A start on another cluster's directory merged that cluster

**Found by** independent testing of restores.

**Symptom.** The other cluster's runs and drains appeared for good.

**Cause.** A store did not name its cluster.

**Fix.** `cluster init`, `up` and `rotate` create `certificates/cluster_id`, which survives rotations. A storage node marks its directory, and exits on another mark.
An ID that the nodes agree on among themselves would need no upgrade step, but two foreign directories would outvote the right one.

**Cost.** An existing cluster has no ID until its bundles are renewed, and a directory has [no mark](unmarked-foreign-store.md) until this release has run on it.
Restoring into a newly initialized cluster needs the mark removed.

**Test.** `test_foreign_directory.py`.
