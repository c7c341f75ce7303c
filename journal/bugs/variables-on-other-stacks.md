# Dead variables on other stacks pass (open)

- **Found by:** a stated limit.
- **Symptom:** No finding for a use after scope on a `ucontext` stack or a supplied thread stack.
- **Cause:** Only the runtime's own stacks have a scope table and an owner, whose live frames tell a current mark from a stale one.

**A failed attempt.** A prototype marked the scopes of every stack in the running thread's table, and trusted the marks outside the runtime's stacks.
It found the bug on a coroutine's stack, but reported two correct programs:

| Program | Reason |
|---|---|
| One that copies a suspended coroutine's stack, as libraries with a shared stack do | The stack is the program's own array, so it may read all of its bytes. |
| One that abandons a suspended coroutine and reuses its stack | The frames never return, so their marks stay. |

Clearing the marks in `makecontext` would repair only the second, and not for a library that switches stacks in assembly.

[dead-variables-in-deep-stacks.md](dead-variables-in-deep-stacks.md) covers deep stacks.

**Tests:** the expected failures `coroutine` and `supplied_stack` in tests/semantics/test_variable_lifetimes.py.
