# A large array in a branch that never runs blocks a thread with a small stack (open)

- **Found by:** independent testing of the memory checks; a regression of [fitting-stack-is-blocked.md](fitting-stack-is-blocked.md).
- **Symptom:** `if (never) { char buffer[20 << 10]; ... }` on a stack of 16 KiB is "a possible stack overflow", with exit code 3, although the native program passes.
- **Cause:** The plugins check the array on entry into its function.
- **A failed attempt:** A GCC plugin that checked at each mention of the array passed this program. But with one call outside the branch, the native program crashed at its guard and Heddle said
  "complete, no bugs": the frame is allocated whether or not the array is used. Whether the native program fits depends on shrink-wrapping and on stack probes. The independent test's program
  passed with five of six native builds, and crashed with Clang's `-O2 -fstack-clash-protection`.
- **Test:** the expected failure `unused_buffer` in tests/semantics/test_stack_sizes.py.
