# Registers outside the context crossed segments

- **Found by:** independent testing of the executors, and a code review for MMX.
- **Symptom:** A `long double` across an inline fence hid an assertion from `auto`. A fallback leaked x87 values into later schedules. An
  inline `syscall` destroyed ymm and x87 values, and a step MMX values. `fegetenv` differed between the executors.
- **Cause:** Only the general and ymm registers were cleared at the start of a segment, and only some requests saved the others.
- **Fix:** `heddle_enter_guest` resets the x87, MMX and AVX-512 state. Each request in inline assembly, a `syscall` outside libc included,
  saves that state on the guest's stack, where it is an input of the next segment. `fegetenv` and `feholdexcept` store no instruction
  pointer. Any other `fnstenv` needs a replay if it would store one; a static rule would have ended the memoization of `swapcontext`.
- **Cost:** An `xrstor` per executed segment, and `fnstenv` and `fldenv` per step of inline assembly. Not measured.
- **Tests:** `x87_*.c`, `registers_across_syscall.c` and `mmx_register.c` in tests/regressions; `live_registers.c`, `x87_environment.c`.
