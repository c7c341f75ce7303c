# Key Locker's handles and AMX's tile configuration had no race check

- **Found by:** a stated limit.
- **Symptom:** The plugins emitted no check of these operands, so a race on them would pass on a CPU with these instructions.
- **Cause:** The operands are `void*`, and the plugins knew no size.
- **Fix:** `list_fixed_accesses` has their extents. A CPU without the instructions blocks the schedule, as before.
- **Test:** `test_race_on_key_handle_or_tile_configuration` in tests/semantics/test_instrumentation.py. It exits between the check and the instruction,
  since no CPU at hand runs them.
