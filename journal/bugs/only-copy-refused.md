# An upgraded cluster refused its only good directory

**Found by** independent testing of the storage fixes, as a regression of [an earlier fix](unmarked-foreign-store.md).

**Symptom.** One storage node had missed every run, and another lost its disk. After the upgrade, the third exited with "belongs to another cluster".
Following the message's advice lost the runs.

**Cause.** `OriginCheck` counted empty peers as evidence.

**Fix.** A refusal also needs a peer that has results or a deleted run.

**Open.** A cluster without results adopts a foreign unmarked directory, since the files equal those of this case. If two nodes have only disjoint runs and the
third is empty, an own directory still looks foreign, and needs its mark created by hand.

**Tests.** `test_only_unmarked_copy_is_accepted_beside_empty_peers`. The case of `test_unmarked_directory_of_another_cluster_is_refused` without a run is an expected failure.
