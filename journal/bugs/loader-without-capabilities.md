# As root, a submission tested another library than the program loads

**Found by** independent testing of the cluster. The fixes of submission-outside-sandbox.md caused it.

**Symptom.** With a library in another user's private directory, the run used the next one on the search path, and missed a bug.

**Cause.** The loader ran without capabilities, and glibc takes `EACCES` as a reason to try the next directory.

**Fix.** The loader keeps `CAP_DAC_READ_SEARCH`. Landlock still limits what it opens, and the seccomp filter denies `open_by_handle_at`.

**Cost.** Under root, it can `stat` files in other users' directories.

**Test.** `test_root_loads_a_library_from_the_private_directory_of_another_user`.
