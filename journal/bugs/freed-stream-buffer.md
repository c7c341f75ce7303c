# A stream could write to its freed buffer

- **Found by:** the review of the manual's limits.
- **Symptom:** `setvbuf(stream, buffer, ...); free(buffer); fputs(..., stream);` was "complete, no bugs".
- **Cause:** libc is not instrumented, and no wrapper reported its accesses to the buffer.
- **Fix:** A call on such a stream reads the buffer's first byte, and so does `fclose` if output is pending. A read cannot race with another call.
- **A regression:** Testing it got a false race, and a use after free at libstdc++'s flush after `main`, with a supplied buffer of `stdout`. Calls on `stdout` and `stderr` are not ordered,
  so their buffers are unchecked again (`test_supplied_buffer_of_the_standard_output_gives_no_false_bug`). The case `stdout` is an expected failure.
- **Still open:** The fix does not find the program's own race on another byte of the buffer. The C standard leaves the buffer's contents indeterminate while the stream uses it.
- **Test:** `test_supplied_buffer_of_a_stream` in tests/semantics/test_model_limits.py, whose case `race` is an expected failure.
