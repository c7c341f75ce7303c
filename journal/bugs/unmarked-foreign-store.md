# A node merged another cluster's directory of an earlier release

**Found by** the author of foreign-store.md, by reading.

**Symptom.** The other cluster's runs appeared for good.

**Cause.** Such a directory has no cluster mark, and the node gave it its own.

**Fix.** `OriginCheck` compares the run IDs with the peers' before the node serves or merges anything. One shared ID accepts the directory, and a majority without any refuses it,
[unless those peers are empty](only-copy-refused.md).
Refusing every unmarked directory would have stopped each upgrade.

**Cost.** Restoring a whole cluster from one unmarked backup needs the mark created by hand.

**Open.** Foreign unmarked directories on several nodes confirm each other. Beside an empty node, their files equal those of an upgrade with one replaced disk, so no check can
tell the two apart. A directory without chunks is not checked, nor is a cluster of one or two storage nodes.

**Test.** `test_unmarked_directory_of_another_cluster_is_refused`; the case with two directories is an expected failure.
