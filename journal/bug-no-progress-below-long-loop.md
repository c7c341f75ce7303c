# A run makes no progress below a long finite loop

**Found by** the full test run, on tests/regressions/cases/long_finite_loop.c, which is now an expected failure.

**How it showed.** The case passed once, in 14 s. In the next full run it stored the 16,484 schedules with one switch, and then none of the 99,900 below
`1:yields1` in ten minutes. Four runs with deadlines of 10 to 15 s stopped at the same count, two of them with the programs that had passed. Release c361bf4
did not offer those schedules, and said "complete".

**Cause.** Unknown. The memoizing process was busy. The runs that stalled had finished the deepening pass of length 1, so the planner's choice may decide. No fix was tried.
