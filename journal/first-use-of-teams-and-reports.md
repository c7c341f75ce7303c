# A first use of teams, pools, storage groups and the reports

These features had been tried only by their authors. This check followed the manual, with its own programs, on clusters of local processes
on 3 cores. **It found no lost data and no wrong count.**

## Histories under faults

Two clients of two teams submitted three suites of 22,000 to 458,000 schedules, plain, with `--baseline latest` or with a deadline. They polled, cancelled, resumed and deleted them.
The cluster had two storage groups, three etcd members, one listed worker and three of a pool. Every command, exit code and error was recorded.

| | Histories | Commands | Runs | Faults | Groups drained |
|---|---|---|---|---|---|
| Total | 3, of 5 to 7 minutes | 3,432 | 246 | 185 | 9 |

The faults were kills and pauses of up to 16 s, empty and old storage disks, the loss of a whole group, of both coordinators or of all etcd data,
SIGTERM and SIGKILL of pool workers, and a kill during each drain. There was no partition and no power loss; `tests/faults` has those.

| Promise | Check | Result |
|---|---|---|
| P1: nothing acknowledged is lost | Counts never fall. In the end, the drained groups and one node of each other group are killed, and every kept run is read again | Holds |
| P2, P3 | Each final report, and the listings of two programs, equal those of a run without faults. No count exceeds the total, and only the total is complete | Holds |
| P4 | Bugs and prefixes equal the reference; they were not replayed here | Holds |
| P5: an accepted run ends | Each completes, and none stops without a request. `list` has exactly the kept runs | Holds |
| Only its team changes a run | The other team tries `cancel`, `resume` or `delete` on each | Refused, but for 7 cancels |
| A removed user is refused | Also by restarted, emptied and new nodes | Holds |
| A pool's worker ends within 10 s of SIGTERM | 15 stops | Holds |

`cancel` of a run that has already stopped sends no change, so it exits with 0 for anybody. One of the 7 runs had reused a whole baseline, and the others were sealed
no sooner than their deadline of 2 s.

## Other checks

| Feature | Result |
|---|---|
| Data directory and cluster of e407710 | Listings are equal, apart from a new JSON field, and each JSON report keeps its fields and values. The cluster takes users, a pool and a group, and its runs serve as baselines |
| Equal shares | 3 and 3 of 6 cores for teams with 3 runs and 1. With 3 cores, one team kept 2 |
| `cluster rotate`, `remove-user`, `--remove-pool`, the shared dashboard | As documented |
| A faulty worker, made by changing a byte in the memory of its test processes | A 90 s run named it after 8 s. `--without-worker` gave the listings of a sound run. A changed file was noticed, and changed no result |
| Four nights with `--ctest`, `--baseline latest` and `--fail-on new` | The right new, known and fixed bugs, and exit codes |
| 21 hostile names in text, JUnit, HTML and the dashboard, in Chromium | All stay text. Each printed replay command reproduces its bug, and each link opens its program |
| Paused coordinators, no storage majority, a paused dashboard | The bar is red after 2.7 to 3.2 s, and recovers |
| 26 variants of a suite file, and 30 files with typical mistakes | None is misread, and each refusal names its line |

## Findings

| Finding | State |
|---|---|
| A conflict between two passes starts no trial. A 14 s run with the faulty worker had 86 diverged prefixes, named no worker, and listed a bug that does not replay | Open, with an expected failure. The digests of two passes name neither a range nor a worker |
| `--baseline latest` took another team's run, so a team's first run exited with 0 despite a bug | Already fixed by the time it was found |
| `estimate --keep-going` ended at the first program that cannot run | Fixed |
| A skipped case had the same row in the HTML table as one that passes | Fixed |
| With `--ctest`, `--file` applies to every test's directory, so the manual's remedy for input files failed | The manual names `REQUIRED_FILES` |
| New nodes with the number of a drained group stay `drained` | Documented |
| A run whose workers are all excluded shows no stall cause at once | Open; it needs `--without-worker` for every worker |
