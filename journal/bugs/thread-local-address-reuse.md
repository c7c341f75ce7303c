# A new thread never got the address of a finished thread's TLS

- **Found by:** independent testing of the core.
- **Symptom:** A slot that identifies its owner by the address of a thread-local variable, and is not released, passed. glibc reuses that address.
- **Cause:** The `%fs` base followed from the thread's number.
- **Fix:** The deviation that reused a joined thread's `pthread_t` now reuses its descriptor and TLS, as glibc does. The donor is part of the
  thread's `Context`, and thus of each segment's key and each prediction. The detector takes the storage for live until the new thread ends.
- **Cost:** In a program that defines a thread-local variable, a creation after a join has one more deviation.
- **Still open:** the address of a local variable; that of `errno` if the program has no TLS of its own; the TLS of a detached thread.
- **A failed attempt:** An offer without the condition on TLS found the bug on `errno`. But it adds schedules to every program that creates a thread after a join: eight threads
  in sequence, which share nothing but a counter, went from 1 schedule to 29.
- **A failed attempt for local variables:** A new thread that took the deviation also ran on the joined thread's stack, which found the bug. But a stack's address determines its owner,
  which has ended. A correct program whose threads each share a local variable with a child got five false bugs, with uses after return among them.
- **A failed attempt for detached threads:** `pthread_create` offered the descriptor of any detached thread that had left its routine, which found the bug. A correct program got a false race
  and a false use after return, since nothing ordered the two owners. A happens-before edge from the first owner's end removed those. But a program in which two threads each create a detached
  thread still got a false use after return at bound 3. The presumed cause is that no visible operation orders the claims of one descriptor.
- **Tests:** `thread_local_address_reuse.c` in tests/regressions, and tests/semantics/test_thread_local_reuse.py, with expected failures for `errno`, a local variable and a detached thread.
