# A new worker on a full disk exited with 2

**Found by** independent testing of the cluster's histories.

**Symptom.** systemd restarts no node after exit code 2, so the worker would stay down after space was freed.

**Cause.** Every `filesystem_error` counted as invalid input.

**Fix.** A lack of space, descriptors or memory, and an I/O error, give exit code 4.

**Test.** `test_new_worker_on_a_full_disk`.
