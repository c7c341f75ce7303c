# Clang: a false use after scope in a destructor or cleanup function

- **Found by:** independent testing of the core. It was a regression of [scope-of-return-slot.md](scope-of-return-slot.md), and was not released.
- **Symptom:** After a label, or in a function with a computed goto, a cleanup that used another variable of its block was a `use_after_free`.
- **Cause:** The cleanup's call has the location of the parent block, so it widened the scope of its own variable. The call then no longer counted as part of the inner block.
- **Fix:** That test uses the declared scope.
- **Test:** `cleanup_after_label.c` in tests/regressions.
