# Races through setjmp, dlsym and functions of the C++ library passed

- **Found by:** a stated limit, and independent testing of the core (the C++ library).
- **Symptom:** No race on a `jmp_buf`, the registers of a `ucontext_t`, the name of `dlsym`, the buffer of `backtrace`, a stream's state flags, the `error_code` of a
  `std::filesystem` call, or the operands of floating-point `to_chars` and `from_chars`.
- **Cause:** The C functions return twice or inspect their caller, so a wrapper's frame would change them. The C++ functions are in the uninstrumented library.
- **Fix:** Their relocations lead to stubs that check the operands and jump to the function. One word stands for a context, a backtrace or an error code.
- **Cost:** Another scan of the relocations at the start of each process.
- **Tests:** tests/semantics/test_libc_races.py and test_library_operands.py. The entries for libc++ were checked only against its symbols and headers.
