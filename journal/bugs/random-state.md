# Threads shared the state of rand and drand48 unseen

- **Found by:** independent testing of the core.
- **Symptom:** Two threads that each called `srand` and then `rand` always got their own sequence. Concurrent calls of `drand48` had no race.
- **Cause:** The state is in libc, and the calls were neither steps nor checked accesses.
- **Fix:** glibc locks `rand`, so it has no race; a thread's first draw after its own seed is a step. Making every draw one would multiply the schedules
  of stress tests, and could pass `max_steps`. `drand48` and its relatives have no lock, and write a checked variable.
- **Cost:** One switch point per seed after the first thread creation. Unordered calls of `drand48` are now a bug.
- **Related:** `longjmp` now reads its buffer. The operands of `dlsym`, `backtrace`, `setjmp` and the `ucontext` functions have [a fix of their own](operands-of-direct-calls.md).
- **Tests:** `shared_rand_state.c` and `shared_drand48_state.c` in tests/regressions.
