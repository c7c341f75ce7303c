# An ABA bug that needs a thread's 17th allocation of one size passes (open)

- **Found by:** a stated limit.
- **Cause:** Another thread's freed block is offered at 16 steps per thread and size class.
- **A failed attempt:** The limit was removed, and testing of that change got 125,000 schedules instead of 7 for 500 temporaries in one thread.
  Each offer is a deviation, so N offers give about N² / 2 schedules at the default bound.
- **Test:** `seventeenth_reuse.c` in tests/regressions passes with 16 allocations, and is an expected failure with 17.
