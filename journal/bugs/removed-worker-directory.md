# A worker whose data directory was removed executed nothing

**Found by** the fourth independent tester of the cluster (find 5).

**Cause.** It created its cache directory again, but not the parent.

**Fix.** It creates the private parent too.

**Test.** `test_damage_between_runs[rmtree]`.
