# A run makes no progress below a long finite loop

**Found by** the full test run, on tests/regressions/cases/long_finite_loop.c.

**How it showed.** The run stored the 16,484 schedules with one switch, and then none of the 99,900 below `1:yields1` in ten minutes.

**Cause.** A debugger showed the deepening limit alternating between 0 and 2, about twice per second. The sweep's lease took the 99,900 free
switches for a huge subtree, so the planner ended it for a deepening pass. That pass's lease estimated little work, so the planner ended it for
the sweep. Each lease ended while it was still running the ancestors of its range. Any tree whose estimates disagree could stall so.

**Fix.** After four reversals of the limit, the time between two reversals doubles (`ReversalBackoff`). Progress no longer depends on the estimates.

**Tests.** That case, and `DeepeningTest.ContradictoryEstimatesDoNotStopTheProgress`. Its run takes twice the time of its schedules, and without the fix
is unfinished after four times that time.
