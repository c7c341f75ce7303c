# Dead variables on other stacks and in deep stacks pass (K4, open)

- **Found by:** a stated limit.
- **Symptom:** No finding for a use after scope on a `ucontext` stack or a supplied thread stack, or beyond 1,024 frames.
- **Cause:** Only the runtime's own stacks have a scope table and an owner, whose live frames tell a current mark from a stale one.

**A failed attempt.** A prototype marked the scopes of every stack in the running thread's table, and trusted the marks outside the runtime's stacks.
It found the bug on a coroutine's stack, but reported two correct programs:

| Program | Reason |
|---|---|
| One that copies a suspended coroutine's stack, as libraries with a shared stack do | The stack is the program's own array, so it may read all of its bytes. |
| One that abandons a suspended coroutine and reuses its stack | The frames never return, so their marks stay. |

Clearing the marks in `makecontext` would repair only the second, and not for a library that switches stacks in assembly.

**Depth.** The detector retains a trace per depth, so memory is quadratic in the limit: by calculation, over 12 MB at 1,024 frames and over 3 GB at 16,384. It was not raised.

**Tests:** the expected failures `coroutine`, `supplied_stack` and `beyond_frame_limit` in tests/semantics/test_variable_lifetimes.py.
