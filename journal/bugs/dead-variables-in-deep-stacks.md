# A use after return passed in a deep stack

- **Found by:** a stated limit.
- **Symptom:** No finding if the variable's thread was more than 1,024 frames deep, or 255 for its own accesses.
- **Cause:** Only a whole trace shows that the thread is not on a coroutine's stack with live frames below it, and retained traces have these limits.
- **Fix:** A truncated trace yields the innermost frames. If an access is below them, the whole stack is unwound once, without retaining it.
  Other threads' accesses are also checked against the ended scopes of the innermost 255 frames.
- **Still open:** an ended scope in the other frames of such a stack, and the thread's own use after scope beyond 255 frames.
- **A failed attempt:** A limit of 65,536 frames found the first. But a shared stack is traced after each step, so the cost is quadratic in the depth. One schedule of a correct
  recursion of 5,000 frames with an atomic operation in each took 15.3 s, against 3.5 s with the fix and 3.1 s before it (single runs on a loaded machine).
- **Tests:** `test_exactly_the_uses_of_returned_frames_are_reported`, and the expected failure `beyond_frame_limit`, in tests/semantics/test_variable_lifetimes.py.
