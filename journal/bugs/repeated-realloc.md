# A stale pointer across a block's repeated realloc passes after 4 MiB of moves (open)

- **Found by:** a limit of the fix in [realloc-in-place.md](realloc-in-place.md).
- **Cause:** After that budget, a block moves only once per size class.
- **A failed attempt:** Without the budget, an array that grows by single bytes to 128 KiB took 1.94 s of CPU time instead of 0.14 s (one run each). The time is quadratic
  in the size, so at 1 MiB the copies are 512 GiB, and pass `max_step_accesses`.
- **Test:** the expected failure `test_stale_pointer_after_many_reallocations` in tests/semantics/test_model_limits.py.
