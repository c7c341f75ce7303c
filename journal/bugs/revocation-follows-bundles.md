# `cluster init` revoked the wrong keys, or none

**Found by** independent testing of the [revocation](moved-node-key.md).

**Symptom.** A copy of a bundle below `hosts/` got its live keys revoked. A removed bundle left a moved node's key valid.

**Cause.** The files below `hosts/` were the only record of who holds a key.

**Fix.** `certificates/exported` records each exported certificate by host, and alone decides. [Each export](revocation-after-rollback.md) adds the bundles of an earlier release, where a directory
counts only if its own cluster file names it as a host. A bundle that was removed before then cannot be recorded.

**Tests.** `test_init_revokes_no_key_of_a_copied_bundle` and `test_init_revokes_a_moved_key_without_its_bundle_or_its_record`.
