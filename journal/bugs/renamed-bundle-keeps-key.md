# `cluster init` kept a moved node's key if its bundle had been renamed

**Found by** independent testing of the storage fixes.

**Symptom.** The bundles were those of an earlier release. After `mv hosts/w1 hosts/w9` and the same change in the cluster file,
the worker on w9 got the key that w1 still had, and nothing was revoked.

**Cause.** The [record of exports](revocation-follows-bundles.md) was built only from directories whose cluster file names them as a host.

**Fix.** A current certificate in any bundle below `hosts/` is recorded for the host to which that bundle's own cluster file assigns its node.
A copy of a bundle therefore still revokes nothing, and a certificate that was replaced is not revoked again.

Testing the fix found that a moved etcd node's certificate is reissued first, and so is never current. While there is no record yet, every certificate is recorded.
A damaged one in a copied bundle then fails `cluster init` once its node moves, so the error names the recorded file (`test_init_names_a_damaged_certificate_that_it_cannot_revoke`).

**Tests.** `test_init_revokes_a_moved_key_in_a_renamed_bundle_of_an_earlier_release` and `test_init_revokes_the_etcd_key_in_a_renamed_bundle_of_an_earlier_release`.
