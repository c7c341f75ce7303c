# Spending a deadline

## The problem

With a deadline that had room for 160 of 2,000 equal cases, none completed: the time slice was 60 ms, and each rotation started a new executor. In a short night on
306 upstream cases, 295 did not cover one switch, while six took 38% of the time. The planner knew only the programs that had had a slot, and all others had the first rank.

## The design

`plan_programs` has three phases, which [the manual](../docs/users/choosing-limits.md#deadlines) lists. The first batch item of each program is its measurement: it runs the root,
then length 1 or the whole tree, and stops once a lease's estimate exceeds the budget. It does not run until the budget is used up, since partial work on equal programs
completes none of them.

Three parts differ from "always take the cheapest unit":

- **Whole trees come before the deeper lengths of oversized programs, except for an allowance of 10%.** Take equal programs whose lengths 2 and 3 cost 10% and 40% of the tree,
  and a deadline of a third of the total. By unit cost, every program gets length 2 and most get length 3, and none completes, where a third could. Each length also repeats the shorter ones.
- **One switch can exceed the equal share only if all of them fit half of the time left.** Otherwise six slow cases could take the time of 300 cheap ones. Half, not a quarter, leaves room for wrong estimates.
- **If everything fits 80% of the time, nothing is ordered.** All programs keep one rank and run side by side with few executor starts, as before, and take no samples. That is the case of the reference night.

A wrong estimate is bounded without further state: a unit counts as at least a quarter of the time that its program has had. A factor of 1 would rotate programs that are all underestimated
by half just before they finish.

**A budget of 8 executor starts broke the equal share.** nng's 833 cases on 3 cores with 150 s have a share of 540 ms, and a start took about 200 ms. So 353 cases got 1.3 s each, and 480 never
ran their root. The starts now count only up to the share, unless one start takes half of it: then not all roots fit anyway, and finishing some programs is better. A simulation of that case
showed a second waste. An item that gave up in the passes of one preemption left with half of its budget unused, and needed another start for length 1. It now runs that length at once, which
took the 150 programs from 282 starts and none complete to 171 starts and 14 complete, with one switch covered in all.

## Samples

A slot of an oversized program runs samples for a quarter of the time of its slices. It draws a random first sample number, so there is no lease, no new pass and nothing to recover.
The chunks have the sample kind with pass 1, which needs no new format. The executor keeps their best examples apart, since a sample beyond `max_switches` could otherwise take the
output of a covered example, and make two complete reports differ. A program that is oversized only by a prediction from its root, and by less than a factor of 20, waits for probes first.

## Measurements

| Case | Method | Result |
|---|---|---|
| 300 programs from 10 ms to 1,000 s, a third of the total, 8 slots | simulated, `BatchTest.ADeadlineGoesToTheCheapestOfUnequalPrograms` | 254 complete, 271 in the best order (94%); all cover one switch |
| 300 real programs from 0.011 to 9.9 s (three orders of magnitude), a third of the total, 4 shared cores | one run of `bench/many_cases.py unequal-deadline` | 263 complete, 275 in the best order (96%); all cover one switch |
| 300 real programs from 0.02 to 1,249 s, a third of the total, 32 cores | one run of the same, with wider sizes | 291 complete, 290 in the best order by the first run's costs; all cover one switch |
| 100 equal programs, 10% and 70% of their time | simulated, `BatchTest.ADeadlineCompletesMostOfTheEqualProgramsThatFit` | at least 60% of those that fit |
| A night of unequal programs on 60 and 600 workers | simulated, `PeakLoadTest` | 74.5 and 87.3 s, against 74.9 and 88.8 s at e407710 |

`nightly.toml` itself was not timed for this.

With `--fail-fast`, a sample first ended a run just before the passes reached the same bug, which left `bugs` empty in one run of the whole test suite. The passes now get 60 s.

## Few programs and a short deadline

With as many equal programs as slots, 8 programs of which 5 fit completed 0 to 2. The guess was that plans came too rarely. A trace of each plan showed that the predictions from the roots were three times too low,
and that a lease's estimate rose only while its program ran. So whichever program had waited looked cheapest, and they took turns. The table has the programs that complete in 36 simulated runs (3, 6 or 8 programs of 26 core-seconds, three deadlines, four seeds), of which 104 fit without any overhead.

| Change | Complete |
|---|---|
| Probe each program at once if the order can matter | 76 |
| Also fewer programs side by side: up to 50%, 30% or 1% of the time left | 71, 67, 63. Each handover leaves slots idle |
| Also a preference for the running program, in place of that | 76 |
| Probes, and an allowance for oversized programs that shrinks to 2% if the trees leave no time | 86. Chosen |

The rest is the first second of each program that does not complete, in which it covers one switch and is probed.

**A longer deadline found fewer bugs.** SCTBench's `streamcluster` reached its deadlock by a sample within 15 s, and not within 60 s: there its one switch almost fit, and samples waited for it. They now wait only for a first length of under 10 core-seconds.

Inputs that the planner was not tuned to, each with a deadline of a third of its total:

| Case | Method | Complete, of those in the best order |
|---|---|---|
| 300 random programs whose costs span five orders of magnitude; three distributions of the costs, starts of 10 or 200 ms, 32 slots | 12 simulated runs | 85% to 98%. One switch of all took 4% to 21% of the time, and every program covered it |
| 183 upstream cases from 0.12 to 165 s, `max_switches` 1 | one run on four loaded cores, against the costs of an earlier run | 158 of 168 (94%) |

`bench/many_cases.py unequal-deadline` was not repeated: it did not end within the 280 s that it was given.

## Open

- A slot of its own is not moved during its root, so a root of minutes keeps it. A batch item is cancelled after 5 to 10 s.
