# False hang when a worker always yielded inside its spin lock

Independent testing of the core found it. The worker's forced or explicit yield fell inside the critical section in every round, so a spinning thread always found the lock held, until `max_steps`.

After 32 such rounds, the step that enables the spinning thread now yields. That removes choices, so the verdict names `max_loop_iterations`, which raises the count.
The tests are `worker_always_yields_in_lock.c` and `yield_inside_spin_lock.c` in tests/regressions.
