# A worker whose data directory was removed executed nothing

**Found by** independent testing of the cluster.

**Cause.** It created its cache directory again, but not the parent.

**Fix.** It creates the private parent too.

**Test.** `test_damage_between_runs[rmtree]`.
