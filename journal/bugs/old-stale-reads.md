# Old stores were no candidates for a stale read

- **Found by:** the review of the manual's limits.
- **Symptom:** After 20 stores to a word, a load of its half never returned the second value.
- **Cause:** A change of the access size kept the last 8 stores.
- **Fix:** It keeps all, until a schedule has copied 16,384. Without a limit, a loop that alternates two sizes would need quadratic memory.
- **Cost:** About 2 MB per schedule at most, and more stale reads.
- **Tests:** `test_stale_read_reaches_an_old_store`.

## What remains

[stale-read-index-limit.md](stale-read-index-limit.md) covers more than 256 candidates.
[weak-exchange-with-commas.md](weak-exchange-with-commas.md) covers the weak compare-exchange of odd sizes.
