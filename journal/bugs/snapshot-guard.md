# The snapshot's hash omitted most of main's state

- **Found by:** independent testing of the executors.
- **Symptom:** A test with a random seed in a local variable of main was complete under `auto`.
- **Cause:** `hash_guest_state` covered only variables and small heap blocks, and was not compared if the root needed a replay.
- **Fix:** It covers main's registers, stack, TLS, large blocks, mappings and files, and is always compared. Main's thread descriptor gets
  the virtual thread ID, which could otherwise reach the stack. A snapshot with early deviations still has no reference to be compared with.
- **Tests:** tests/semantics/test_snapshot_guard.py.
