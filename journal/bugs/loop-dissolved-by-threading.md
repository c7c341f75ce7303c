# GCC: a false use after scope in a retry loop

- **Found by:** independent testing of the core. It was a regression of [stale-pointer-restarts-scope.md](stale-pointer-restarts-scope.md), and was not released.
- **Symptom:** From -O1, `for (;;) { int reply; if (!is_ready) { is_ready = true; continue; } return use(&reply); }` was a `use_after_free`.
- **Cause:** Early jump threading replaced the loop by straight code before the plugin placed the starts of scopes. The second iteration's mentions followed the first one's end of scope with no back edge between them.
- **Fix:** That pass is off in a function with a loop and the scope of an addressable variable. The later threading passes still run, and copy the starts.
- **Cost:** Such a function may be inlined or optimized differently. As for other loops, a use through a saved local pointer after a loop that this pass had dissolved is now missed.
- **Test:** `loop_dissolved_by_threading.c` in tests/regressions.
