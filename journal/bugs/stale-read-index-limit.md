# A load reached only 256 of its older stores

- **Found by:** the review of the manual's limits.
- **Symptom:** After 300 relaxed stores, a load never returned the second value, at any bound.
- **Cause:** A prefix entry has an index below 256.
- **Fix:** After index 255, further entries of the step divide the omitted candidates into up to 127 parts each. Delayed stores do the same. The stored format is unchanged.
- **Cost:** Each further entry counts as a preemption.
- **Tests:** `test_stale_reads_beyond_the_indexes_of_one_entry`.
