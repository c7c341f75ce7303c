# A worker with a small disk never evicted old programs

**Found by** independent testing of restores.

**Symptom.** With 96 MiB of disk, the eleventh run and all later ones were blocked with "No space left on device", also after a restart.

**Cause.** The cache's only limit was 8 GiB, and only a successful download evicted.

**Fix.** The cache also holds no more than it leaves free, so the spool and the work directory have room. After a failed download or image,
it evicts every unused file and the slot tries again at once.

**Cost.** After such a failure, other programs are downloaded again.

**Test.** `RecoveryTest.AFullArtifactCacheEvictsOldPrograms`.

**A fault test changed.** After this fix, the worker of `fill_worker_disks` evicted its unused libraries and completed the run, so the scenario waited for a failure
that never came. It now empties the caches before it fills the disks. That is a harder fault: the worker can neither make space nor download the program. Its
waits and its checks are unchanged.
`fill_worker_disks_with_cached_files` covers the earlier set-up, and requires the run to complete on the full disks.
