# Relocking a private mutex removed a stale read

- **Found by:** reading the models.
- **Symptom:** A `seq_cst` payload behind a relaxed flag passed if the reader used one mutex before and after its load of the flag.
- **Cause:** A lock that changed the thread's clock ordered the thread in the total order. The thread's own unlock publishes a newer own component, so
  the next lock counted as such a change.
- **Fix:** Only the components of other threads count.
- **Cost:** Such programs have more stale reads.
- **Tests:** `test_mutex_of_one_thread_does_not_prevent_a_stale_read`.
