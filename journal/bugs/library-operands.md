# Missed and false races through libstdc++ and libc++

**Found by** independent testing of the core. Each test is in tests/regressions.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No race on the target of `stream >> number` or `getline`, or between `open` and `is_open` | libstdc++.so makes those accesses. | Hooks report them. | `stream_races.cpp` |
| With libc++, no race on an `exception_ptr` | Its assignment and copy constructor are in the library. | The same | `first_error_without_lock.cpp` |
| False races after `set_value_at_thread_exit` | The library's hidden release of the state could be the last, and acquired nothing. | The runtime holds a reference across it, and releases that by a visible operation. | `result_at_thread_exit.cpp` |

**Cost.** One or two steps per result that is set at a thread's exit.

[operands-of-direct-calls.md](operands-of-direct-calls.md) covers stream flags, error codes and `to_chars`, and [shared-directory-stream.md](shared-directory-stream.md) the `readdir` of a directory iterator.
