# An uninitialized mutex in the middle of a large block is valid (open)

- **Found by:** a stated limit.
- **Cause:** Only 16 KiB at each end of a new block get the pattern. Zeros are a valid mutex, which `memset` or `PTHREAD_MUTEX_INITIALIZER` may have written.
- **A failed attempt:** Filling the whole block found the bug. But a test that allocates an arena of 256 MiB and uses one word took 0.76 s of CPU time instead of 0.07 s
  (bound 0, one run each), and each process then holds the whole arena in memory.
- **Test:** the expected failure `test_uninitialized_mutex_between_large_members` in tests/semantics/test_heap_blocks.py.
