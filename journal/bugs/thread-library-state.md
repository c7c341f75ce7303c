# Thread objects and keys had no race check (core C9, C11)

- **Found by:** independent testing of the core.
- **Symptom:** A detach during a join, the use of a key beside its deletion, and `joinable()` beside `join()` passed.
- **Cause:** That state is in the runtime or is written by the C++ library, and the join checked only before its step.
- **Fix:** The join checks again afterwards. The deletion of a key is a write and each use a read. `std::thread::join` and `detach` read
  their object and then write it. The state of `rand` has [a fix of its own](random-state.md).
- **Tests:** `join_of_self_detached_thread.c`, `key_deleted_while_in_use.c` and `thread_object_race.cpp` in tests/regressions.
