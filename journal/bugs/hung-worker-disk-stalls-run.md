# A worker whose disk hangs stalls a run with `--jobs`

**Found by** independent testing of the storage fixes.

**How it showed.** With `fsfreeze` on one worker's data directory, `run --jobs 1` had no schedule after 150 s, although another worker was idle. `cluster status` called
the worker healthy. The run ended 3 s after the disk returned, and no answer was wrong.

**Cause.** Storing a program's files and preparing its executor have no timeout. The worker's heartbeats show no fault, so it keeps the run's only slot.

**Open.** No fix was tried. A timeout must not make a slow disk or a large program fail on every worker in turn, and there was no time left to test that.

**Test.** `RecoveryTest.ARunWithOneSlotEndsAlthoughAWorkersDiskHangs` is an expected failure.
