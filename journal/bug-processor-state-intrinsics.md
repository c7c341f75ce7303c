# fxsave and its relatives had no race check (K14)

- **Found by:** a stated limit, with an expected failure.
- **Symptom:** Two threads saved their state to one buffer without a finding.
- **Cause:** The operands are `void*`, and the plugins knew no size.
- **Fix:** A table gives the extents of `fxsave`, `fxrstor` and `movdir64b`. For `xsave` and `xrstor` it has the header, since the rest depends on a mask and the CPU.
- **Not attempted:** AMX, Key Locker, and assembly relative to `%rsp` or `%fs`. Only the two saving instructions have a test.
- **Test:** `test_race_on_saved_processor_state` in `tests/semantics/test_instrumentation.py`.
