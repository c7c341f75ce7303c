# Inline assembly that names a thread-local variable had no race check

- **Found by:** a stated limit.
- **Symptom:** `incl %fs:value@tpoff` did not race with another thread's write through a pointer.
- **Cause:** The plugins recognized an address only by its parentheses or brackets.
- **Fix:** An operand with `fs:` and a symbol's relocation, or a negative offset, is an address too. The other numeric offsets are in glibc's thread descriptor.
- **Still open:** an address relative to `%rsp`.
- **A failed attempt:** Hooking those operands as plain accesses found the race. But the hook runs on the same stack, and such statements manage the stack themselves.
  Two of five programs that pass without it then failed an assertion: one keeps a value 200 bytes below `%rsp`, and one points `%rsp` into an array, which the hook overwrote.
- **Tests:** `test_race_through_assembly_relative_to_the_thread_pointer` and `test_race_through_assembly_with_a_numeric_offset` in tests/semantics/test_instrumentation.py.
  The case for `%rsp` is an expected failure.
