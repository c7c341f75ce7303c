# The cost of a small test case

A trivial GoogleTest case cost 1.2 core-seconds, and 20,000 of them in 60 s on 32 cores leave 96 ms.
`bench/profile_cases` gives the CPU time of each phase. The figures below are single runs of it on a machine with other
load (load average 30 to 140), for a binary with 1,000 `TEST_P` cases, whose native run took 12 ms there. They show ratios only.

| Change | Core-ms per case | What it removed |
|---|---|---|
| e407710 | 4,627 | |
| A framework's start and end offer no deviation | at least 409, which is the root alone | 136 of 139 schedules |
| Shared images and sessions on the worker | 157 | Copying and hashing 10 MB, and two process starts |
| The same at submission, and no memoizer for tiny trees | 178, at a higher load | Translating the framework's end, and a third start; but four whole replays remain |
| Checkpoint, the submission's run as the root's second one, rarer reads of files | 96 | Three of five runs of the framework's start |

On 32 quiet cores, `bench/many_cases.py trivial-cases` then took 62.9 to 63.0 s locally and 63.4 to 66.0 s on a cluster (three runs at 72a1988).
The submission took 25 s. For about half of that the machine was mostly idle, while 20,000 manifests were uploaded eight at a time.
So the cases of a binary now share one manifest.

## The framework rule

| Option | Verdict |
|---|---|
| Follow the output, from `[ RUN ]` to `[ OK ]` | The timers lie inside that window, and global set-up outside. Printers can be replaced |
| Patch the framework's functions | They are inlined when the framework is compiled with the test |
| Classify the stack of each offer by symbols | Chosen. Exact for clocks and all other calls of the host |

An allocation is no call of the host, so it has no stack. A segment counts as the framework's if both of its ends are, and no other thread exists.
That departs from the rule in one case: set-up or a case without any step or clock reading gets no offer of a fresh block.
A first version missed the destructor of a fixture that is declared in `namespace testing`, since `DeleteSelf_` ends in a tail call.

## Sessions

A start makes hundreds of ptrace stops, and 14% of all samples waited for a kernel read lock. A process therefore serves many programs.
To keep records independent of that, every process starts with placeholders for its arguments, even one that serves a single program.

Sharing static initialization among cases was not built. `TEST_P` registers its cases after the arguments are parsed, so it would help only `TEST`.

A wrong guess: an experiment with `_exit` in the case suggested that the framework's end costs 5% of a run. From a checkpoint it costs 13 of 34 ms, for
the fork of 166 page-table pages and for the copies of the pages that 1,000 destructors write. Page faults and forks are 40% of what remains.
Huge pages are the next thing to try, but the heap's pools and their marks are sparse.

## Fewer page faults: measured, not kept

A replayed schedule of a small program has 272 page faults in about 60 separate page tables. The sparse arrays behind `RegionTable` cause 57 of them.
`experiments/small-cases/region_hash_index.patch`, against 3f3fcdc, replaces them with a hash table. In three alternating runs on 32 cores, 3,000 trivial
cases took 83, 92 and 99 core-ms each with it, and 83, 89 and 104 without. A small memoized program ran 72,000 schedules per second with it and 87,000 without, in
one pair. So it was dropped.

With the shared manifest, 20,000 cases took 51.7 s on one machine and 54.9 s on a cluster of local processes (one run of `bench/many_cases.py trivial-cases` at ba09c63,
under `perf`). The cores are busy throughout, and half of their time is in the kernel. A case costs two runs of the framework's start and four of its end.

## Fewer runs of the framework

A profile by process (1,000 cases on four loaded cores, one run) gave 53 core-ms per case: 17 at submission, 15 for the worker's start of the framework, 19 for its four forks and ends, and 2 in Heddle's own processes.
The start registers all cases of the binary, at 8 µs each, and no function had a tenth of it. A fork with its end had 585 page faults. So the gain had to come from fewer runs.

| Option | Gain per case | Verdict |
|---|---|---|
| Keep the records of a tiny tree for its later passes | One end of four | Chosen. The memoizer would not run them again either |
| Fork the submission's runs from one start, with the filter written over a placeholder | 17 to 6 ms | Chosen. That run gives no record, and a wrong fingerprint only costs the worker a second root |
| The same on the worker | 11 ms, estimated | Not exact: nothing proves that the start has not used the filter's value |
| Fork at the first read of the arguments | None for `TEST_P`, which registers after that | Not built |
| Select the case by `GTEST_SHARD_INDEX`, which is read late | As the placeholder | It would change each case's command and identity |
| Restore the checkpoint's memory in place of a fork | 9 ms, estimated | It needs the set of dirty pages, which Linux 6.1 cannot list for a sparse address space, or a third executor |
| No second run of the root | 6 ms now | It is the only check of the start for nondeterminism |

The placeholder is used only with GoogleTest's own `main`, since a program's `main` may act on the filter. A case that is skipped or does not start runs again with its real filter.
A first version reused no start: its handler ran with the guest's system calls still intercepted, so each checkpoint ended after one case.

`bench/many_cases.py trivial-cases --cases 8000` on 32 idle cores, in three alternating runs. The second option changes only the submission, and the first only the rest.

| Seconds | a1b3f8c | b0f8a05 |
|---|---|---|
| One machine: the submission and the report | 6.6, 6.1, 6.0 | 4.3, 4.3, 4.5 |
| One machine: the rest | 13.5, 13.4, 13.0 | 10.6, 10.8, 11.3 |
| A cluster of local processes, in all | 20.7, 20.2, 21.2 | 15.8, 15.8, 16.8 |

At b4e472b, 20,000 cases took 37.4, 37.1 and 37.6 s on one machine, and 40.1, 40.3 and 42.8 s on the cluster. The aim of 30 s is missed; restoring in place is the next step.
In one run of `leader-time`, the leader took 1.16 ms per program at 250 programs and 0.17 ms at 20,000.

## A stress script that a faster Heddle fails

`gtest_suite_deadline.py` times 100 cases, and passes `int(0.7 * seconds)` seconds as the deadline. On idle cores they now take under 1.43 s, so it passes `--deadline 0s`, which is refused, and the script ends with an exception.
On a loaded machine it passed, with 96 complete. It could only pass everywhere if `0s` meant no deadline. Its second run would then check nothing, and a user's script that rounds a short time down would start an unlimited run. So `0s` stays an error.
`bench/many_cases.py equal-deadline --cases 100 --jobs 3` is the same check in milliseconds: 70 and 76 cases completed in 70% of 0.6 s, where the script requires 35.

## Verifying files

Reading every file before each chunk cost 5 to 7 ms per case, and over 1 s per program with an input of 500 MB. Now a file is read if its inode has changed,
before a new bug or a divergence is stored, and otherwise as often as 2% of the time allows. The price: damage that leaves the inode unchanged can
affect passing records for up to 0.1 s per 10 MB of files before it is noticed.

With that and streamed transfers, 20 programs with such an input took 8.3 s against 5.5 s without it, and a worker peaked at 64 MiB (one run, loaded).
At e407710 it was 34 s and 1,047 MiB.

## Upstream suites

`heddle run --ctest` found 595 programs in the 51 tests of nng that stay on loopback, and 221 in LevelDB's tests, with no other option needed for the split.
The submission runs each case's root. Cutting that run at 20,000 steps or 50 million accesses took LevelDB's from 31.7 to 3.3 s on four cores (one run each).
