# The test cycle

`scripts/test.sh` took 19 minutes on 29 cores for 53 CPU-minutes.

| Cause | Change | Rejected |
|---|---|---|
| Whole files ran in one process | Single tests, longest first, from a recorded table | Marks on slow tests, which go stale unnoticed; pytest's cache, which a fresh clone lacks |
| pytest-xdist queues a second test behind each running one | A short test follows each long one | |
| `ctest` ran first, and one binary took 399 s under load | Each C++ case is a test of the same pool | A second pool, which doubles the load on two cores |
| All test clusters shared one lock for their ports | A network namespace per process | |
| Each of 32 processes started 32 executors | Four CPUs per process | |
| clang-tidy checked all 115 units each time | It skips unchanged units that have passed | Skipping the examples: those in `examples/tests` do get findings |

Parsing is three quarters of clang-tidy's time on the coordinator, so fewer checks would gain little. A fresh clone still pays for all units.

A first run beside other load took 13 minutes for 61 CPU-minutes. Its longest groups, the 200 simulation seeds and the large directories of
`tests/programs`, took 330 s, and are now divided.

On 32 cores after a build, with cold caches and some other load for three minutes, all tests but a stuck one ended after 9.4 minutes.
The run took 83 CPU-minutes with the linters, a third of them in the kernel, and its longest test 259 s. With a limit of 6 s per test,
`--quick` took over 170 s, so its limit is now 3 s.

On an idle 32-core VM, after a build and with cold caches, `scripts/test.sh` took 200 s without clang-tidy, which a ruff finding in a fetched toolchain had skipped, and `--quick` 23 s (one run each at ba09c63). The CI machine took 486 s for
the same tests. Nearly half of the busy time is in the kernel, so the difference is probably the cost of forks and page faults there. With clang-tidy and 250 more tests, the idle VM took 212 and 227 s at two later commits.
