# Loops on watched pages were 6 to 18 times slower

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** 30 million reads of a table took 18 s instead of 1 s below a coroutine's stack in a local variable, and 12 s instead of 2 s beside a suppressed counter.
- **Cause:** Each access read its trace, and the limit of repetitions was per address.
- **Fix:** A segment remembers the coroutine's stack pointer. After 1,048,576 repetitions in all, the limit per access falls to 16.
- **Cost:** The first loop still calls a helper for each access.
- **Test:** None, since tests measure no speed. The two loops take 4.7 s and 1.3 s (single runs on a loaded machine).
