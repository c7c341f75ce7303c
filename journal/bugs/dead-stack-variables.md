# Uses of dead stack variables that are still missed (open)

**Found by** independent testing of the verdicts (the first), and a stated limit (the second). **Both are open.**

- Another thread reads a variable of a function that has returned, after a later frame of the owner has covered the address.
- A thread does the same with its own variable.

**Cause.** The address is that of a live frame, or the access is known only as part of a segment's set, in which a scope may start and end
many times. Only an address that is not reused could tell the stale pointer from a valid one.

**Attempt.** A prototype of the Clang plugin moved each variable whose address escapes into a heap block, which it freed on return.
It reported the first case, and a use after return by the owner. But 3 of the 44 correct programs that were tried changed:

| Program | Result | Reason |
|---|---|---|
| `relaxed_flag_on_stack.c` | a false bug | A free is a write, but a function may return once it has read the last write to its atomic variable. |
| `block_of_other_thread.c`, `reentered_scopes.c` | more schedules | The blocks presumably take part in the deviations of address reuse. |

The prototype also leaks the blocks of frames that `longjmp` or an exception skips. A fix therefore needs a second stack per thread with delayed
reuse, with the lifetime rules of the detector and with support in the spin detector and both executors. That was not built.

**Tests.** The expected failures `dangling_capture_in_batch.cpp` in `tests/regressions`, and `under_later_frame` in
`tests/semantics/test_variable_lifetimes.py`.

The uses that no later frame of the program covers are fixed: [after the scope](own-use-after-scope.md), [after the return](own-use-after-return.md), and
[under the runtime's frames](runtime-frames-hide-dead-variables.md).
