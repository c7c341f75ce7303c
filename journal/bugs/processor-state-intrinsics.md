# fxsave and its relatives had no race check

- **Found by:** a stated limit, with an expected failure.
- **Symptom:** Two threads saved their state to one buffer without a finding.
- **Cause:** The operands are `void*`, and the plugins knew no size.
- **Fix:** A table gives the extents of `fxsave`, `fxrstor` and `movdir64b`. For `xsave` and `xrstor` it has the header, since the rest depends on a mask and the CPU.
- **AMX is refused:** Linux permits tile data only after an `arch_prctl`, which blocks the schedule. GCC's tile intrinsics are inline assembly, which the submission refuses, and
  Clang's are blocked as an instruction that the CPU lacks. All three were run, on a CPU without AMX.
- **See also:** [key-locker-and-tile-configuration.md](key-locker-and-tile-configuration.md).
- **Test:** `test_race_on_saved_processor_state` in `tests/semantics/test_instrumentation.py`, for the two saving instructions only.
