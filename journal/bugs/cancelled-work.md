# Finite work that a timer cancels was a bug

Independent testing of the verdicts reproduced both. A correct test failed its assertion at `root`, with exit code 1, because main's
sleep of 5 s ended after some 11,000 steps of a scan.

The control in which threads work on was cut at its step limit, by very long work or by an endless loop beside it. The test for a watchdog then excluded sleeps of main
and of joined threads, and ran only for the root.

Now any wait counts, in every schedule: if the same check fails when the timer fires at once, the schedule is `blocked`, and the cause names the check. It stays a bug if
the root passes that check both after the same time and without work.

The cost: a stress test whose root fails a check that also fails without any work has exit code 3 instead of 1. `test_failing_root_of_a_stress_test_is_a_bug` had two such
variants (`item_count < 0`); they now use a check that needs iterations, and `test_check_that_may_need_longer_work_is_blocked_by_name` covers the other kind.
`test_failure_beside_an_endless_loop` covers schedules other than the root.

A check such as `count > 0` before `count == N` hides the latter when the timer fires at once, so the timer then fires after 128 steps, and after twice as many for as long as another check fails.
A single try at 128 steps had left a false bug behind `count > 300`. That costs up to 17 more controls, which the schedules of one wait share.
The tests are `test_cancelled_work_behind_a_progress_check_is_no_bug` and `test_failing_stress_test_behind_a_progress_check_is_a_bug`.
