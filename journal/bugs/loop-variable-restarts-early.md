# GCC -O2 missed the use of a loop's variable after its scope

- **Found by:** independent testing of the core. It was a regression of [unrolled-scope-start.md](unrolled-scope-start.md), and was not released.
- **Symptom:** Threads that captured a loop's variable by reference, and were joined after the loop, gave "complete, no bugs".
- **Cause:** A variable whose address is stored got an explicit start at the head of its loop. Its scope thus restarted as soon as it ended, also before the loop's exit.
- **Fix:** A placeholder call before each such store mentions the variable. The optimizer cannot remove it, and the scope starts there, as at any mention.
- **Tests:** `captured_loop_variable.cpp` in tests/regressions; `repeated_address_store.c` still passes.
