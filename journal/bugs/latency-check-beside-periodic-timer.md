# A latency check beside a periodic timer was a false bug

**Found by** independent testing of the fixes for controls and long loops. It was a regression of those fixes, and was not released.

**How it showed.** A check that fails only after a long stall was a bug.

**Cause.** A first stall made main due, and a free switch postponed main. The control hid that time, so it missed the switch, and the passing ancestor
gave a bug.

**Fix.** An entry that postpones such a timeout is optional, like the entries after it. lease-beside-periodic-timer.md has a second case.

**Test.** `test_latency_check_beside_a_periodic_timer_is_a_timing_assumption`.
