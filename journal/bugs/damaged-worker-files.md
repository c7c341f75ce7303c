# Damaged files of a worker gave false bugs, and removed ones were never fetched again

**Found by** independent testing of restores, and by the code review (review 8).

**Symptom.** One flipped bit in the cached libc made a correct test a bug, which baselines kept. With the cache's files removed, every run was blocked until a restart.

**Cause.** System libraries were linked from the cache without a check, and no file was checked after an executor's start. The recovery in
`ExecutionSlot` ran only if `create_executor` threw, but that opened no file.

**Fix.** A worker builds the image in `create_executor` and checks every hash there. After a failure it revalidates the cache and tries again at once.
Before each chunk, `FileVerifier` compares the inode state of each file, and the contents for a new bug, after an infrastructure error and for 1% of the time.
A difference discards the unsent records of all slots, since they share segments, and later executors get a new shared cache.

**Cost.** SHA-256 of the system libraries per executor, one `stat` per file and chunk, and up to 1% of a slot's time. None was measured.

**Limits.** Silent damage and shared segments were [fixed later](silent-worker-damage.md).

**Tests.** tests/cluster/test_worker_files.py.
