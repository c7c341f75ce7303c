# Programs with their own malloc crashed

- **Found by:** independent testing with public code.
- **Symptom:** A new thread faulted in `__tls_get_addr`, and `free` rejected a block of `__libc_malloc`.
- **Cause:** `_dl_allocate_tls` called the program's `calloc` after the thread was enabled. `__libc_malloc` used glibc's heap.
- **Fix:** The runtime allocates the dynamic thread vector itself, and defines glibc's second names of all allocation functions.
- **Tests:** `program_defines_malloc.c` and `counting_malloc_*.c` in tests/regressions.
