# The independent check

## Problem

The earlier [fault tests](fault-testing.md) on real processes have one storage group, one team, listed workers and no baseline in their random run,
and never send two commands for one run at once. The new features had only directed tests by their authors. This check was derived from the brief and the
manual by someone who wrote none of the product.

## The promises

[The manual](../docs/operators/promises.md) states them. Each name is a function in `tests/independent`.

| Promise | Check |
|---|---|
| An acknowledged result is never lost | `disks`: after a power loss of all storage nodes, a majority of one group has each acknowledged chunk. `counts_never_fall`, `bugs_stay` and `listed_schedules`: across users, commands and the dashboard |
| Each schedule once; a complete report equals an undisturbed local run's | `listed_schedules`, `complete_reports` |
| "Complete", `completed_bound` and `completed_switches` are true; an incomplete report partitions the space | `claimed_coverage`; `partition`, also for `--ranges` |
| A bug's prefix reproduces it, also a sample's; an export is the submitted program | `replays` |
| An accepted run exists until its deletion, and completes; one run per submission | `existence`, `liveness`, `submissions` |
| `cancel`, deadlines, `--fail-fast` and `resume` alone stop and reopen a run; a sealed report does not change | `stop_reasons`, `generations` |
| Only the team and administrators change a run; everybody reads it; only administrators drain; a removed user gets nothing | `permissions`, `ownership`, `user_rights` |
| A baseline gives its results and bug statuses, and `latest` is no other team's; `diff` calls no present bug fixed | `baseline`, `diffs` |
| Only a faulty worker is named; after `resume --without-worker` all of the above holds | `faulty_workers` |
| Exit codes are the verdict; 2 and 4 have a cause; the timing figures are ordered | `verdicts`, `errors`, `timing` |
| Drains, pools and batches change none of this | They are part of the load |

## Method

`scripts/check_promises.sh` [records and checks](../docs/contributors/fault-testing.md#the-independent-check). It reuses the harness's cluster, faults, disk check and derivation of a frontier.
The suites have programs with faults, processes, shell commands, weak memory and timeouts; 300 or 20,000 small cases; wide trees; and a tree that spreads over all groups and whose bug only samples find.

| Option | Decision |
|---|---|
| Extend the harness's checker | No: it requires that a run's requests do not overlap, and reduces outputs while recording |
| Keep every output, and check afterwards | Yes. An answer precedes another only if it arrived before that one started. Four wrong rules were corrected on stored histories, without a new run |
| Slow links with `netem` | The kernel lacked it. A token bucket of 500 kbit/s delays by queueing, but does not reorder |
| Stop the leader in a drain's stage with gdb | No: the leader changes too often. A fault starts when its log announces the stage, so it can land in the next one |

**Each check can fail.** `test_checks.py` makes 43 single changes to a real history, at least one per check. A build with three defects (a drain that omits an eighth of the chunks, an ignored
`--without-worker`, and a prefix match of team names) gave 267 violations of 8 checks in 150 s. `permissions` was not among them, with only 15 changes by other teams, so each submission is now followed by one.

The storage nodes' checks of a team's certificate are tried with raw gRPC requests in `tests/cluster/test_storage_access.py`. All held.

## Results

All runs had five cores of a shared VM. Each drain had two faults in one of its stages.

| Commit | Seeds | Seconds of faults | Commands | Runs | Faults | Drains | Acknowledged chunks | Violations |
|---|---|---|---|---|---|---|---|---|
| From 45c80a33 to 672f98f5 | 1 to 4, 6 to 8 | 2,850 | 13,473 | 651 | 517 | 43 | 202,235 | The findings below |
| **0e1525ba, after the last product fix** | 9 | 540 | 1,755 | 82 | 89 | 7 | 20,483 | None |
| 0e1525ba | 10 | 200 | 123 | 7 | 28 | 3 | 62,161 | None |

Seeds 4 and 10 each completed one run of 20,000 cases. Without random faults, such a run also served as a baseline while a node of each group was down, and its listing was right after a drain.

## Findings

No result or run was lost, and no count, verdict or permission was wrong.

| Finding | Consequence |
|---|---|
| `schedules` and `unexplored` with `--format json` read the whole run again for each program. With 20,000 cases, the listing had not ended after 8 minutes | Fixed: one query, 21 s |
| A listing that a deletion overtook said only "object HASH is not stored" | The message names the deletion |
| With several groups, a baseline's results in a full group are silently not copied, and `reused_from` still names it. They run again | The manual says so. Withholding `reused_from` would hide the origin of those that were copied |
| Two complete reports can differ in `sampled_bugs`, which the manual did not say | Corrected |
| `cancel` of another team's stopped run exits with 0 | Left: it only prints the report |

## Stored runs of earlier releases

The fixtures in `tests/compatibility/releases` have one program each, and no binary, suite, baseline or cancelled run. `compare_upgrade.py` stores seven runs with a release's own binaries: complete, resumed,
with a baseline if it has them, stopped in three ways, and sampled, with bugs and a nondeterministic program. It upgrades, and compares `status`, `report`, `wait`, both listings, `diff` and `list`.
It compares again after a new run, a new storage group and a new disk for each node. `resume` and `replay` must refuse and name `export`, and the old release must explore the exported program with the same count.

All five releases passed with 0e1525ba, on one machine and on a cluster. The four earlier ones were built with `-O0`. On an overloaded machine, the first attempt
with e407710 exceeded a limit of 400 s while it still made progress, and was repeated. By hand, an e407710 cluster was also killed with a running run and three spooled chunks. The upgraded one stored those, and sealed the run as cancelled.

## Not checked

Groups of five nodes, clock jumps and nondeterministic programs under faults, which only the simulation has; retention; separate machines; the shared mode of the dashboard.
`errors` accepts exit code 4 within 30 s of any fault, so it says little unless faults are rare, as with seed 7.
