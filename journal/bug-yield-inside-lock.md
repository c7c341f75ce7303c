# False hang when a worker always yielded inside its spin lock

The independent tester of the core found it (C4). The worker's forced or explicit yield fell inside the critical section in every round, so a spinning thread always found the lock held, until `max_steps`.

After 32 such rounds, the step that enables the spinning thread now yields. That removes choices, so the verdict names `max_loop_iterations`, which raises the count.
The tests are `worker_always_yields_in_lock.c` and `yield_inside_spin_lock.c` in tests/regressions.

## Still open

Two readers that back off from a read-write spin lock are always disabled with the count raised, and the writer hangs (C5, `reader_backoff_false_hang.c`). An attempt stopped such loops at varying operations after 32 rounds.
The reported prefix then passed in 151 steps, but each round has free switches: the run did not complete, and still reported 11 hangs. It was removed. A fix must also keep one reader disabled while the other changes the count.
