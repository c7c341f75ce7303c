# Long finite loops lost switch points, partly under a plain "complete"

Known as K11 and K12. The independent tester of the verdicts showed that a loop of 100,000 increments hid a bug of one preemption, and that the verdict named no limit.

The starvation check did not set the flag of the loop limit, and neither did the refusal to offer ineffective yields late in a schedule. Both do now, and `max_loop_iterations`
lifts the starvation period and the limit of yields, so the named setting helps. A loop without polls is extended up to three quarters of `max_steps` instead of a sixteenth, which finds the bug.
The cost: an endless loop without polls has one child of 750,000 steps per parent, where it had one of about 62,500.

## What remains

A finite loop that polls more than `max_steps` / 60 times still counts as waiting, under the named limit. `for (n = 0; n < N && !flag; ++n)` and `for (n = 0; !flag; ++n)` have the same first N steps,
so a scheduler that sees only steps must interrupt both at some count, or never end the second. A higher count was considered and not built: it moves the threshold by a factor of 45 at most, and
every counting spin and stress test would pay that factor. An extended producer could also leave its consumers more than `max_steps` of work, which blocks a correct test.

Tests, with two expected failures, are in tests/semantics/test_loop_limit.py.
