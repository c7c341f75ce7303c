# False deadlocks of a thread that stayed "woken"

Independent testing of the verdicts found it: after a contended write lock that prefers writers, or in a signal handler of a signalled waiter, a sleep or timeout never ended.

`woken_threads` suppresses a timeout, and was not tied to a wait. The writer's silent join of the waiters offered a spurious wakeup that nothing consumed. A handler's waits saw the wakeup of
the interrupted wait, and a futex wait in the handler even consumed it.

The silent join has no spurious wakeup now, and `BlockedThreads::update_wakeup` derives the membership from the waiters of the thread's current operation. Programs with such a lock lose
the schedules with that deviation, which did nothing else. Tests: three cases in tests/regressions, and `test_waits_of_a_handler_neither_see_nor_lose_a_wakeup`.
