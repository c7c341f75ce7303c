# A new thread never gets the address of a finished thread's TLS (K5, open)

- **Found by:** an independent tester of the core.
- **Symptom:** A slot that identifies its owner by the address of a thread-local variable, and is not released, passes. glibc reuses that address.
- **Cause:** The `%fs` base follows from the thread's number.
- **Why it is open:** No fix was built; one is possible. The base would have to enter the key of each memoized segment and the shared cache, and the detector, the predictor and the
  libc interpreter would need a table for the owner of an address. Otherwise each access to the reused storage is a use after the first thread's end.
- **Test:** the expected failure `thread_local_address_reuse.c` in tests/regressions.
