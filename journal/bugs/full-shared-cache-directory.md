# A full `shared_cache_directory` blocked every program

**Found by** independent testing of the cluster's core.

**Symptom.** The root was `blocked` with "No space left on device".

**Cause.** `SharedCacheLane` threw if it could not create its link, although sharing only saves time.

**Fix.** It logs a warning, and the executor uses a private cache.

**Test.** `SharedCacheLaneTest.UnwritableDirectoryGivesNoLane`.
