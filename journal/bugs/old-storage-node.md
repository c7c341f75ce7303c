# One storage node of another release failed the majority

**Found by** independent testing of restores.

**Symptom.** Submissions and a waiting `run` exited with 4, and no run was sealed.

**Cause.** One node's `kPermissionDenied` ended a whole quorum operation.

**Fix.** It ends the operation only once the other nodes are no majority. The refusal of a lower catalog epoch still ends it at once.

**Test.** `StorageTest.NodesOfAnotherReleaseCountAsDown`.
