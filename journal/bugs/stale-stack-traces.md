# The cache of stack traces accepted stale return addresses

- **Found by:** independent testing of the executors.
- **Symptom:** Below a frame with an over-aligned variable, a deviation was missed, a false use after return appeared, and records depended
  on earlier schedules.
- **Cause:** `rip`, `rsp` and the old return addresses determine a trace only if all frames have fixed sizes. The table, its partial
  unwinding, the lists of watched accesses and the inputs of a predicted query all assumed that.
- **Fix:** libgcc gives each frame's rule (`__frame_state_for`). From the rules, a trace lists where each frame pointer is and which value
  it must have, and all four users compare those too. A trace with a DWARF expression is never reused. The rule also locates the return
  address, which a search of the stack did before.
- **Cost:** A comparison per frame with a frame pointer. A stack with GCC's dynamic realignment through an argument pointer is unwound at
  each use. Not measured.
- **Tests:** The three `stale_return_address*.c` in tests/regressions; `reading_below_alloca.c`.
