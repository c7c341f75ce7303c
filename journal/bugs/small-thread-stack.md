# The overflow of a small thread stack passed (now blocked)

- **Found by:** independent testing of the core.
- **Symptom:** A buffer of 128 KiB on a stack of 64 KiB was "complete, no bugs".
- **Cause:** Each stack has 64 MiB, whatever its attributes request.
- **Why it is no crash:** Heddle does not know the native frames. A recursive function with two small arrays has 48 bytes with GCC -O2 and 192 with the
  instrumentation (`-fstack-usage`). A guard page would thus crash a correct program that uses over a quarter of its stack, and a factor of 4 would miss this case.
- **Fallback:** The schedule is blocked as "a possible stack overflow" if a thread has a larger array, or passes [8 times its requested size](fitting-stack-is-blocked.md) by 32 KiB, which is for the runtime's frames.
  A function with a red zone checks its depth, and an ending thread checks that the page below that limit still holds zeros. `pthread_getattr_np` returns the requested size.
- **Cost:** A correct program whose instrumented frames pass the limit is blocked until it requests more.
- **Still missed:** an excess below that limit (the expected failure `small_excess`), and a stack of the default size, which depends on `ulimit`.
- **A failed attempt:** A build without the factor and the margin blocked a correct program: 150 native frames of 32 bytes, each with two small arrays, on a stack of 16 KiB.
- **Tests:** tests/semantics/test_stack_sizes.py. `small_thread_stack.c` in tests/regressions expects a crash, and stays an expected failure.
