# A run stalled while only lagging storage nodes were up

**Found by** the fault scenario `wipe_storage_node_while_peer_lags`. Commit b434bb5 had changed its workload to avoid the hang.

**Symptom.** A worker could not continue a resumed run whose programs it had just executed.

**Cause.** It cached a program's files, but downloaded its manifest for each new executor. The only remaining copy was on the node that was down.

**Fix.** A worker keeps 16 MiB of manifests in memory, and the scenario has different manifests again. A worker that lacks the manifest still waits
for that node, since no other copy is stored. It blocks no schedule.

**Test.** That scenario, and `CatalogTest.WithoutAStoredManifestOnlyAWorkerThatHasCachedItGoesOn`.
