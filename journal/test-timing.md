# Tests that depended on timing

`isolate_worker` failed once in CI because it assumed that the worker held a long range. We then read
each test for assumptions of that kind, and tried to violate them.

| Assumption | Shown by | Replacement |
|---|---|---|
| A run of 1,855 schedules is still going after its first result (three tests) | A 12 s delay of the test failed all three | Disturb a run of 4 billion schedules, then complete it with `resume --bound 1` |
| Both coordinators know a run 0.4 s after its submission (`stop_etcd_majority`) | A 2.5 s delay of one link to etcd left one chunk with two slots, and none with one | Wait until both own partitions |
| The local server answers within 10 s | A 12 s pause ended `heddle run` with exit code 4 | A fault of the product: the command now waits |
| Writing 600 MiB outlasts a measurement of the disk quota | Reading only | The program computes until it is killed |
| No other test's cluster takes the port of a stopped node | Reading only | One cluster at a time |

For the first row we also considered a longer run, which only lowers the probability; repeating the run
until it is caught in progress, which is a retry; and pausing the workers before raising the bound, after
which no killed worker holds a range.

Afterwards all test processes were paused for 4 s at random times: 85 times in the fault scenarios and 13
times in the cluster and stop tests, with no failure. Timeouts of the product still bound some tests:

| Test | Fails if |
|---|---|
| The contract of the etcd store | one request takes 2 s |
| Exact health in `test_local_cluster.py` | one probe takes 2 s |
| The exact estimate of a small tree | probing is paused for its whole time budget |
| Any single command on a cluster | the cluster does not answer for 10 s |

## The baseline test had no margin

`AnIncompleteProgramContinuesAndACompleteOneExecutesNothing` failed after the storage fixes shifted the simulation's random numbers: the second run
executed 2,395 schedules, against a limit of 2,322. Five repetitions with deadlines near 3 s gave 2,252 to 2,395, and 2,260 to 2,326 at c361bf4. At that time the first run
is still in its deepening passes, which the second run's sweep executes again. The deadline is now 5 s, and the limit is stricter: the second run must save half of the first one's schedules.

## The x87 case of the division test

`test_division_changes_no_record[x87_stack]` failed in 3 of 13 profiles, with no divided segment. No part ends after x87 arithmetic, and the
case had no other long computation. It passed only when a context switch had cleared the x87 pointers. Its first computation now exceeds one part;
the assertions are unchanged.

Six tests assert that schedules were memoized, which measured CPU times could prevent. They now set `HEDDLE_IGNORE_MEMOIZATION_COST`.

The storage defects had not run by default, and three expectations were outdated. Release c361bf4 gives the present ones too: a race on the closed
descriptor in two, and a crash at the destroyed condition variable in the third.

## `isolate_worker` assumed a long range

The scenario cut off its only worker once 1,000 schedules were stored, and expected its range to outlast the lease. Its comment counted
the partitions of the sweep. But the tree is oversized, so the deepening passes run first, and the pass without preemptions at length 2
ends at about that count. On an overloaded machine the partition fell into its last ranges, which ended within 4 s, so no chunk was
spooled after the lease had expired. It failed that way in one of three full runs, and at the same line once on e407710.

Waiting for a schedule with two preemptions did not help: under load that pass runs in chains, whose ranges are short too. In the same
run, `cut_isolated_worker_power` was cut off in the pass of length 1.

**Running the two scenarios after all other tests was a wrong remedy.** It took load for the cause, and `cut_isolated_worker_power` then stalled on an idle
CI machine. A worker's log shows why: the deepening passes now begin 0.7 s into the run, their ranges last 0.3 to 1.7 s, and a worker has a slot per core.
So more idle cores shorten the ranges. No promise says that a cut-off worker has work left; P5 says that it may keep running.

| Option | Assessment |
|---|---|
| A cut-off worker takes further ranges by itself | Not built. It cannot know which ranges the others get, so the workers behind one partition would repeat the same ones, and flood storage when it ends. |
| Heal the partition and try again if the worker went idle | That reruns a test until it passes. |
| A run in which every range is long | Chosen. `start_run_with_long_ranges` has the argument. The faults and all assertions are unchanged. |

## A damaged length that stayed inside the log

`damage_log_record` added 16 KiB to a record's length, to look like a torn write, which only `SYNCED` detects. With timing figures in the
results, the log sometimes exceeded that. RocksDB then found a wrong checksum, and the store was salvaged with a warning, which is right
for that damage but is not what the test expects. The flipped bit now adds 32 KiB.

## A compaction before the damage

`test_compressible_store_stays_readable_while_its_salvage_does_not_fit` failed once with a table file missing. It damages the last record of the MANIFEST, and
assumes that this record adds a table. In 12 runs of its set-up the tables differed each time, since compactions race with the end of each command. If one ends last, the
remaining records name tables that it has removed, and Heddle rightly refuses the store. That explanation fits the message; the failure did not recur in 40 runs. The set-up now
empties level 0 first, and the test also checks that no salvage has started.

## An expected failure that depended on the machine

The slow case of `test_deadline_does_not_leave_a_sample_unshortened` was a strict expected failure, which needs a shortening of over 1 s. It failed once on a fast machine, without an assertion, so it had
probably passed. It was a timed test and is removed; the known issue stays.
