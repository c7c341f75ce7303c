# A thread's use of its own variable after the return passed

- **Found by:** a stated limit, with an expected failure.
- **Symptom:** `publish_variable(); *pointer` was "complete, no bugs" unless the function was inlined.
- **Cause:** The marks of a frame end with it, and a segment's set of accesses has no stack pointer.
- **Fix:** The callbacks, translated code, the helpers of `memcpy` and its relatives, and atomic operations compare the address with the stack pointer.
  An access up to 16 MiB below it suspects its page. The watched run reports it if the trace is whole, so a coroutine whose stack is a local array may use the frames below.
- **Cost:** Four instructions per access. Nine schedules of `commit_index` took a median of 0.73 s before and 0.92 s after with `auto`, and 1.85 s and 1.89 s with `replay`
  (three alternating runs on a loaded machine; the ranges overlap). Such a coroutine's accesses are watched, and so are slower.
- **Still open:** an address that a later frame covers; see [dead-stack-variables.md](dead-stack-variables.md).
- **Tests:** `test_use_after_return_by_the_owner` and `test_exactly_the_uses_of_returned_frames_are_reported` in tests/semantics/test_variable_lifetimes.py.
