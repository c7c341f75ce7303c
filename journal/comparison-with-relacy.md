# Comparing Heddle with Relacy and with its earlier versions

**Problem.** The manual's figures came from a dozen commits. Its comparison with Relacy had one test, a port that was not in the repository, and times from separate machines.

## Design

| Question | Choice | Why |
|---|---|---|
| Two ports, or one source | One source, with a header of adapters | Ports drift apart. With a release store made relaxed in `ring`, both tools report the data race. |
| Cost per schedule, or time to complete | Wall time to complete at one bound, with both counts | The trees differ by factors of 0.02 to 4.6, and a user waits for the whole tree. |
| Debian's Relacy (2019), or its commit 8fa4178 | Debian's | On three tests, two runs each, the counts were equal and the times within 15%. |
| Which work | Three tests, whose work repeats always, often and seldom | One test with repeating work would show only the cache's best case. |

**A wrong first port.** The work first sorted a `std::vector`. Relacy makes each deallocation a choice between reuse and no reuse, so two tests that now take it seconds had not ended after 9 minutes.
That would have been a large and meaningless win. The keys are now on the stack.

## Where Heddle loses

[The manual](../docs/contributors/performance.md#comparison-with-relacy) has the table. Without work between the steps, three things add up:

- A command takes 0.3 s to start its server and store its report.
- The tree is about 4.5 times as large, since main's creations and joins are steps.
- A schedule costs about 7 times as much. In `stack` with 4 iterations, 87% of the time was hits, steps and race checks, and 6% the records. The profiles are flat: `execute_single_step` has 11 to 13%, and no other function over 5.2%.
  [What a step costs](step-instructions.md) has the limits of that design. The gap was not closed.

The first version is also faster than this one on such tests. CPU µs per schedule of `counter`, in three runs on one core of a loaded machine:

| First version | This one | With `sequential_consistency` | With `--no-race-check` |
|---|---|---|---|
| 11, 11, 11 | 20, 19, 16 | 17, 16, 17 | 11, 12, 12 |

So the memory model explains little of it. The first version's figure includes its own race check.

## The commits of the manual's figures

| Figures | Commit |
|---|---|
| Reports, the peak rate, the seal, failover, outages and the codec | 45c80a33 |
| 20,000 cases and the estimator | 76562bc8 |
| The whole suite, the cost of a schedule and the comparison with Relacy | 1741f396 |

The host was contended in two of the three runs of the peak rate, which gave 2.4 and 2.9 million records per second; the third gave 3.9. The estimator was also tried on four programs of `storage.toml`
with a timeout of 80 s. It printed only `request_timers` by then, at 1.00 of the count and 1.39 of the time.
