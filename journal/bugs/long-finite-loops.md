# Long finite loops lost switch points, partly under a plain "complete"

Independent testing of the verdicts showed that a loop of 100,000 increments hid a bug of one preemption, and that the verdict named no limit.

The starvation check did not set the flag of the loop limit, and neither did the refusal to offer ineffective yields late in a schedule. Both do now, and `max_loop_iterations`
lifts the starvation period and the limit of yields, so the named setting helps. A loop without polls is extended up to three quarters of `max_steps` instead of a sixteenth, which finds the bug.
The cost: an endless loop without polls has one child of 750,000 steps per parent, where it had one of about 62,500.

## What remains

A finite loop that polls more than `max_steps` / 60 times still counts as waiting, under the named limit.

**No scheduler can remove that limit.** Take `for (n = 0; !flag; ++n)`, beside a thread that sets `flag`. A schedule of this correct program must end, so a scheduler interrupts the loop after some
count C of polls. `for (n = 0; n <= C && !flag; ++n); assert(flag);` makes the same C steps, so a scheduler that sees only steps interrupts it too, and misses its failure.
Telling the two apart from their code is the halting problem.

**A failed attempt.** A build with a limit of `max_steps` / 2 found the failure behind 20,000 polls, and missed the one behind 600,000. The root schedule of a correct counting spin took 6.8 s
instead of 0.3 s (one run each, on a loaded machine), which every schedule that spins would pay. An extended producer could also leave its consumers more than `max_steps` of work, which blocks a correct test.

Tests, with two expected failures, are in tests/semantics/test_loop_limit.py.
