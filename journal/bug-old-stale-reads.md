# Old stores were no candidates for a stale read (K10)

- **Found by:** the review of the manual's limits.
- **Symptom:** After 20 stores to a word, a load of its half never returned the second value.
- **Cause:** A change of the access size kept the last 8 stores.
- **Fix:** It keeps all, until a schedule has copied 16,384. Without a limit, a loop that alternates two sizes would need quadratic memory.
- **Cost:** About 2 MB per schedule at most, and more stale reads.
- **Tests:** `test_stale_read_reaches_an_old_store`.

## What remains

A prefix entry has an index below 256, so a load offers its newest 255 candidates and the oldest; the test's variant with 300 stores is an expected
failure. More need another stored format. On paper, a second entry as a high digit avoids that, but costs a preemption and takes half of the indexes from the first, so it was not built.
[bug-weak-exchange-with-commas.md](bug-weak-exchange-with-commas.md) covers the weak compare-exchange of odd sizes.
