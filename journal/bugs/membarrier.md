# `membarrier` hid a use after free (core C3)

- **Found by:** independent testing of the core.
- **Symptom:** An RCU reader that used its pointer after its critical section, or had none, gave "complete, no bugs" at any bound.
- **Cause:** The barrier acquired each thread's present clock. That includes the plain accesses after the thread's last visible operation, which have
  run only because threads do not switch within a step.
- **Fix:** Each visible operation advances its thread's time, and the barrier acquires the other threads only up to their last such operation. The
  time advances in every program, because `MEMBARRIER_CMD_GLOBAL` needs no registration that could enable it.
- **Cost:** One word in the undo log per step. A reader that announces itself through plain memory, which was a race already, now also races on its data.
- **Tests:** `membarrier_hides_use_after_unlock.c` in tests/regressions, in both variants.
