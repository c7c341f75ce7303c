# A thread that used a quarter of its stack was blocked

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** A recursion with 64,000 native bytes on a stack of 256 KiB was "a possible stack overflow".
- **Cause:** [The check](small-thread-stack.md) had a constant margin, but red zones multiply the size of a frame.
- **Fix:** The limit is 8 times the requested size, plus 32 KiB. The plugins separately check a single array against the requested size, since instrumentation does not change it.
- **Cost:** A recursion that overflows natively can stay below that limit and pass.
- **Test:** `quarter` and `buffer` in tests/semantics/test_stack_sizes.py.
