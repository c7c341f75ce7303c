# The memoizing process exited with 125 in a LevelDB test

**Found by** a run of LevelDB's tests, in 33 of 764 schedules (cache-budget.md).

**State.** Never reproduced. The presumed cause, a schedule larger than the cache, is fixed. A recurrence changes no record, since `AutoExecutor` replays that schedule.

**Tests.** `test_schedule_larger_than_cache_ends_no_process` and `BlockHeapTest.JoinsAndDiscardsFreeBlocks`, for the presumed cause.
