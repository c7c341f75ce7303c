# An atomic below a switched stack was a false use after return

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** A function on a stack in a local array updated a live atomic of its caller.
- **Cause:** The switch had unwind information, so the trace was whole, but its innermost frame was not its lowest.
- **Fix:** The dead part of a stack ends at the lowest frame of the program, for other threads' accesses too.
- **Test:** `atomic_below_switched_stack.c` in tests/regressions.
