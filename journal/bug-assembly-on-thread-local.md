# Inline assembly that names a thread-local variable had no race check (K14)

- **Found by:** a stated limit.
- **Symptom:** `incl %fs:value@tpoff` did not race with another thread's write through a pointer.
- **Cause:** The plugins recognized an address only by its parentheses or brackets.
- **Fix:** An operand with `fs:` and a symbol's relocation is an address too.
- **Not checked:** a numeric offset from `%fs` or `%rsp`. The compiler and the linker choose the offsets of variables, so such an operand cannot reliably name one.
- **Test:** `test_race_through_assembly_relative_to_the_thread_pointer` in tests/semantics/test_instrumentation.py.
