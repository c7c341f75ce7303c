# `cluster init` reported a revocation, but the key stayed valid

**Found by** independent testing of the storage fixes, as a regression of [an earlier fix](revocation-follows-bundles.md).

**Symptom.** After `cluster rotate` by an earlier release, a moved worker kept the key that its former host had.

**Cause.** The record of exports was built from the bundles only once, so it had only the certificate from before the rotation.

**Fix.** Each export first records the certificates in each bundle whose nodes that bundle's cluster file assigns to its host.

**Test.** `test_init_revokes_a_moved_key_that_an_earlier_release_rotated`.
