# The morning report

## The problem

A short night on 306 upstream cases gave 2,113 lines, with the first bug on line 983. Nothing counted the causes of blocking, or joined a bug that several cases had.
The dashboard drew every program, in the order of the suite, above the bugs.

## One summary

`build_run_summary` gives totals, distinct bugs, causes, depths and next steps. The text and the page only lay it out.

| Question | Choice | Why not the alternative |
|---|---|---|
| When are the bugs of two programs one? | Equal IDs | The location shifts between a baseline and its run, and differs for equal lines. |
| Is a known bug in a further case new? | Yes, as `baseline_status` already says | A second definition would let the summary and `--fail-on new` disagree. The list of cases marks the known ones. |
| When are two causes one? | Equal without the words that have a digit, a slash or a quote | A stored cause is text, and earlier releases have no other form. nng's 6 blocked cases gave 4 groups, and LevelDB's 6 gave one. Two socket options fall together, so a mixed group says "or similar". |
| How do 40 lines suffice? | The three lists take one entry each in turn | Fixed quotas waste lines when a list is empty. |
| What follows the summary? | Every program's section, as before | Scripts read those lines. Only a terminal and `status` omit them, above 50 programs, since the summary would scroll away. |
| Is it in the JSON report? | No | Its commands have the run ID, and two complete reports must be equal. |

The suggested `max_switches` is the lowest `completed_switches` above 0. It is proven for those programs, where a suggestion from the estimator would be a guess, and would differ per program.

## Baselines

A run kept only the bugs of its baseline, which cannot show that one is `fixed`. Reading the baseline run would fail once that is deleted. So the copy is now a run and a result of the
programs that had bugs, and `compare_runs` serves `diff` and the summary alike.

`diff` ignored sampled bugs, so a bug that only the later run's samples found was `fixed`. Reuse dropped them, so an unchanged program lost its bug in the second night, and had a
"new" one in the third. The client could have added them from its copy, but `heddle list` would then count fewer bugs than the report. The chunks with their examples are copied instead.

Unverified bugs are not carried to the next baseline. That would keep a rarely sampled bug of a changed program `known`. It would also hide, for ever, the return of a bug
whose fix could not be verified, and a false `new` is the safer error.

## CTest's properties

`WILL_FAIL` and `SKIP_RETURN_CODE` became settings of the runtime, so that replays, controls and exported programs agree. The regular expressions for passing and failing are
refused: a memoized schedule that passes has no output.

## The page

| Option | Assessment |
|---|---|
| Sort, filter and page on the server | The HTML report has no server, so it would need a second implementation. |
| The JSON report, as before | 118 MB and 7.6 s for 100,000 programs |
| A row per program, with each distinct text once; 100 rows drawn | 6 MB and 1.3 s. Chosen. |

Headless Chromium showed the table 0.4 s after the navigation with 200 synthetic programs, 0.8 s with 20,000, and 1.8 s with 100,000 of a local cluster (single runs on three shared cores).

A client retries for 10 s, so waiting for a failed request cannot show an outage within 5 s. The page polls the run's small record beside the view, and calls 2.5 s without an
answer an outage. With paused coordinators, a paused storage majority or a paused dashboard, the bar turned red after 2.6 to 4.5 s (8 trials on a local cluster). The view of the nodes missed
the storage outage, since its query answers anyway; it now polls the list of runs too.

## 100,000 programs

`status` took 5 to 8 s on four busy cores. These are a few runs each on three shared cores, with one storage node and one coordinator:

| Change | `status` | `status --format json` |
|---|---|---|
| Before, with the summary and no workers | 2.1 to 2.5 s, running | |
| No copies of the report, no second list of programs, Protobuf arenas | 1.0 to 1.1 s, running; 1.4 s sealed | 8.8 s, sealed |
| Programs serialized one by one, on all cores | | 3.3 to 3.9 s, with 6.0 to 6.7 s of user time |
| The command line compiled with `-O2` | 0.9 to 1.0 s, sealed | 2.6 to 2.7 s, with 4.15 s of user time |

The last was a surprise. The profile had calls of `std::string::size` in a library built with `-O2`. The target `heddle` had `-O0` to spare CLI11's compile time, and the linker takes the first copy of
each template function. So coordinators, workers and storage nodes ran unoptimized string and container code too. Its compilation now takes 27 s instead of 17.

`bench/report_time.py` has three storage nodes and two coordinators. Medians of three, on three cores of a machine with a load average of 35:

| | 20,000 | 100,000 |
|---|---|---|
| `status`, running: text, JSON | 0.23, 0.75 s | 1.23, 3.59 s |
| `status`, sealed: text, JSON | 0.27, 0.61 s | 0.90, 2.48 s |
| `report`: text, JSON, JUnit, HTML | 0.42, 0.60, 0.37, 0.41 s | 1.32, 2.49, 1.76, 1.36 s |
| `diff`: text, JSON | 0.49, 0.49 s | 1.97, 2.29 s |
| The dashboard's view | 0.18 s | 0.87 s |

The slowest text `status` of the 100,000 took 2.9 s, right after the submission. The JSON report has 156 MB.

After that table, `JsonObject` replaced the library's constructor for the two large objects of a program. With 20,000 programs, `status --format json` went from 0.76 and 0.94 s of user time
to 0.35 to 0.41 s (alternating runs, equal output).

With that, at commit 0cda4ace, one run of the script with 100,000 programs gave these medians of three:

| | 32 quiet cores of an AMD EPYC VM | 3 shared cores |
|---|---|---|
| `status`, running: text, JSON | 0.71, 1.02 s | 1.06, 2.18 s |
| `status`, sealed: text, JSON | 0.89, 1.20 s | 1.03, 1.78 s |
| The slowest `status` | 1.62 s | 2.20 s |
| `report`: text, JSON, JUnit, HTML | 1.16, 1.26, 1.35, 1.22 s | 1.25, 1.88, 1.72, 1.31 s |
| `diff`: text, JSON | 1.54, 1.40 s | 1.58, 1.81 s |
| The dashboard's view | 0.79 s | 0.71 s |

These programs have no bugs. What remains is loading the list of programs and the result, one after the other, for every command.

## nng and LevelDB

`heddle run --ctest BUILD_DIRECTORY --deadline 150s` ran each on three cores: 833 and 221 programs. With `--cpu-count 2`, which the first summary had suggested, nng had 11 distinct bugs.
Nine had the location "FAILED: # of # unit tests has failed", since Acutest's line for a failed condition need not have the word "check". That line is now recognized.
Most of those in a rerun of ten cases needed a late clock reading, so the summary now names `--max-stall`; with 1 ms, 1 of their 6 bugs remained.
