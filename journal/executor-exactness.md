# Comparing the executors at scale

## Problem

`auto` must give the records of `replay` on all test programs, on 5,000 generated ones with every deviation and with races, and on samples of every suite. The tests' own generators
take up to 7 s per program, since each test replays its programs again. Search loops and affine reductions had only had a light review.

## Method

`tests/semantics/long_comparison.py` replays each program once, with smaller trees than the tests', and compares the full records with those of `auto` in four configurations:
default settings, without the cost model, with a 1 MiB cache, and with three jobs. A divergence, an incomplete run or a differing root counts as a difference.
Five of its ten generators are new. Each aims at a technique that the others reach rarely or never:

| Generator | Aims at |
|---|---|
| `searches` | Search loops with several entries and exits, in 60 assembly functions per program |
| `helpers` | Inline `memcmp` and the short paths of the allocator, at the ends of lines and pages |
| `allocations` | Segments that call the allocator and are long enough to be divided |
| `stripes` | The race filter's unions and blocks, and ignored reads |
| `processes` | `fork`, with inherited and shared memory |

## Results

No record differed. The first three rows lack the configuration with default settings.

| Commit | Programs | Schedules under `replay` | Generators |
|---|---|---|---|
| a1b3f8cf | 5,220 | 175,589 | The five older ones |
| b2bc44bb | 1,904 | 51,456 | Those and `helpers` |
| Before 6440de14 | 336 | 53,511 | `processes`, `stripes` |
| 96070373 | 150 | 450 | `searches` |
| a691f881 | 2,025 | 117,258 | All but `allocations` |
| b777ae15 | 28 | 4,120 | `allocations` |
| **3ea1773a**, after the last tuning | 5,128 | 105,548 | All ten, but mostly `conflicts` and `library_calls` |

The last row is `long_comparison 300 308` and `long_comparison 308 412 conflicts library_calls`, which took 17 minutes on five shared cores. Each of the 9 kinds of deviation occurred, the rarest in 112 programs.
532 programs had a data race, 194 a use after free and 760 a leak. Without the cost model, 2% of the schedules fell back to `replay`, and so compared nothing.
Ten batches of the random loops of `test_fused_steps.py` passed at that commit too. The programs of `tests/programs` are compared in each run of the tests.

A throwaway generator gave 60 programs of 600 loops, each a random sequence of 4 to 10 instructions on one accumulator, in all widths, and mostly affine or nearly so. They agreed at a1b3f8cf.

`predict_suite` gave equal record hashes under `--replay`, by default and with a small budget. Its samples are short windows, so they test deep trees but not caches that are hours old.

| Commit | Suites | Programs | Hashed schedules | Small budget |
|---|---|---|---|---|
| a1b3f8cf | `bench`, `storage` | 24 | 675 | 8 MiB |
| 96070373 | `libraries`, `seeded_bugs`, `demo` | 8, and one with an empty window | 144 | 200 MiB |
| e780f26e | `nightly`, `replication` | 58 | 779 | 200 MiB |

**Injected defects.** The tests detect all 105 of `tests/semantics/defects.toml`: 82 ran at 47b57ed8, and the later ones at a691f881 or 6a5fc3df. Two defects of the tool had to be fixed first.
One entry lacked its replacement, which ended the script, and a unit test's mutant aborted at its start, which counted as not detected.
At fbd54e6b, a run of all 134 defects of both files [missed four](missed-defects.md).
The generated searches alone detect three of the six defects of search loops. They have no access limit and no ended scope, and they write the tree before each step.

**Memory.** `heddle run --jobs 1` ran for 100 s with `HEDDLE_JOB_MEMORY_MIB=682`, which is the budget for 1 GiB per core. No schedule fell back to `replay`, and none diverged. The peak is the sum of the proportional
set sizes and page tables of the command and the test processes, sampled every 2 s at 6440de14. No control group enforced the limit.

| Program | Schedules | Peak MiB |
|---|---|---|
| `log_append_1` | 45,750 | 616 |
| `log_append_5` | 84,634 | 793 |
| `lease_table_1` | 9,176 | 579 |
| `lease_table_5` | 98,322 | 590 |

## The release

No record differed, and no defect was missed. 67ad75ed has the last change of the memoizer. The three later changes of the code, up to 6290e937, concern recovery runs and robust mutexes.

| Check | Commit | Size |
|---|---|---|
| `long_comparison 900 908`, and `908 1008 conflicts library_calls` | 6290e937 | 5,036 programs, 108,192 schedules |
| `long_comparison 700 716`, and `716 800 conflicts library_calls` | 67ad75ed | 5,084 programs, 147,015 schedules |
| `suite_comparison 3` of `nightly`, `replication`, `bench`, `storage`, `libraries`, `demo` and the three held-out suites | 67ad75ed | 102 programs, 6,699 schedules, no fallback |
| All records of `faults.toml` and `seeded_bugs.toml` | 6290e937 | 15 programs, 5,352 schedules |
| The records of `processes.toml` that `replay` had reached at a time limit | d587e75c | 112,176 of 1,478,362 schedules |
| `scripts/inject_defects.py` | 67ad75ed | 151 defects, in 20 minutes on six shared cores |

In the first row, each of the 9 kinds of deviation occurred in at least 108 programs, and each of 5 kinds of fault in at least 16. 538 programs had a data race, 204 a use after free and 730 a leak.
Without the cost model, 2.5% of the schedules fell back to `replay`, and 8.1% with the 1 MiB cache. An eleventh generator, `recoveries`, is [new](recovery-review.md).

The small budget of `suite_comparison` is 400 MiB. With 200 MiB, all 392 sampled schedules of `replication.toml` fell back to `replay`, so the row of e780f26e above may have compared little with its small cache.

## The one wrong answer

Fragments share the results of a search if its entry, its exit and its sets of registers are equal. The exit was named by the address of its first instruction. If it led straight into another search,
that instruction was the other one's lookup, whose address is 0. So two fragments with different such exits shared results, and a hit continued in the wrong loop. b777ae15 fixed it.

It came from reading the planner. 9,000 generated functions with such exits missed it, and so did the first two written programs: it also needs each fragment to start at another of the later loops,
and to plan that loop first. No compiled program is known to have it.

## Wrong guesses

- The first generated searches differed in every program. They read `-8(%rsp)` after a callback, where the translator stores the return address only once `rsp` changes. No compiler reads that slot after a call,
  so the generator now lowers `rsp` first.
- A strided copy of the probing loop would leave a stored search without the marks that end its epoch. The stride planner already excludes it.
- A write to a part of a register could have hidden a dependence on an affine accumulator. The decoder counts it as a use.
- The record hashes of six programs differed between the builds of `experiments/check-costs`. Those builds have other addresses in the runtime, which are probably in the fingerprints of file calls.
  Within one build, all six are equal under both executors.

## Not covered

The generators have no fault of the network, monitored code, `exec` or command; the tests compare those on written programs.
