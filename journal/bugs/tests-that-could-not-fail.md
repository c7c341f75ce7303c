# Tests could not fail, skipped silently or depended on the machine

**Found by** the independent code review, and the list of known bugs.

**How it showed.** By reading: CI would pass without the fault scenarios, or without the comparisons that need Linux 7.3. The test of the shared cache
passed with no shared segment. Several tests could fail on a slow machine, and two if another process took their port.

**Cause.** A missing requirement was a skip. `reused_count` includes a slot's own cache. Measured CPU times select the executor.

**Fix.** If `CI` is set, any skipped pytest case fails; otherwise the summary names it. The shared cache's test counts imports. Tests that need
memoization set `HEDDLE_IGNORE_MEMOIZATION_COST`. The transport tests have their own loopback address. The storage defects run by default. Seven seeds
no longer stand for the [former leader](former-leader-test.md).

**Not in CI,** for their time: the fuzzers, ThreadSanitizer and the injected defects. Each has a script.

**Test.** The changed tests themselves.
