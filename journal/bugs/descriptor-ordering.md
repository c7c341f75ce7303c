# Timers, cancellation points and ordering of descriptors

**Found by** independent testing of the core's verdicts.

| How it showed | Cause | Fix | Test in tests/regressions |
|---|---|---|---|
| "Complete, no bugs" for a double free when one `epoll_wait` returns a reply and its timeout, and for a timer's overrun | Only a blocked thread could reach a timerfd's deadline | A call that returns while a timer is pending offers the deviation `late`, which delays it until the earliest expiration | reply_and_timer_in_one_batch.c, timer_overrun.c |
| A missed deadlock of a thread that is cancelled under a mutex | `writev`, `open` and others were no cancellation points | They are | cancelled_log_writer.c |
| False races on a table that is indexed by descriptor | No edge from a close to the reuse of its number | One clock per number | connection_table.c |
| A false race after the end of a pipe | Only the last close of the duplicates was ordered | The last close acquires the earlier ones | end_of_duplicated_pipe.c |

**Cost.** Programs with a timerfd have one more deviation per thread and call stack. A race between the code before a close and the code after
the reuse of its number needs a schedule without that reuse, and so up to one preemption more.

**Changed test.** unrelated_descriptors.c requires its race in every schedule, but its threads reused each other's numbers. That form still has the
race without a preemption, and in 456 of 1,127 schedules. The test now closes its files with `dup2`.
