# Race detection on access sets

**Problem.** A detector that works per access cannot check a segment that does not run. Reports still
need both stacks, and both executors must report the same.

| Design | Verdict |
|---|---|
| Per-access shadow cells for replay, sets for memoization | Not built: two detectors that must agree, and cells for a 200 MB heap. |
| Sets of machine-level accesses, with no instrumentation | Not built: compilers add speculative loads, which would be false races. |
| Sets of instrumented accesses as a filter, and a per-access reporter on suspect pages | Chosen. |

The chosen design needs no shadow call stack, so function entry and exit are not instrumented.

The cost against empty callbacks is in [memoization.md](memoization.md). Marks are needed
for memoization and spin detection too, so `--no-race-check` saves only the filter.

## Racy schedules

At first each racy schedule was replayed. Happens-before finds a race in nearly every schedule, so one racy
counter, suppressed or not, put a whole program at replay speed.

| Design | Verdict |
|---|---|
| Run natively each segment that touches a watched page | Not built: the costly segments touch the counter too. |
| Stacks from translated code | Not built: it omits and merges callbacks, and would have to keep their order. |
| Run the segment natively once, undo it, and cache the list of its watched accesses | Chosen. |

Watching whole pages would put every neighbouring access into the lists, so the memoizing executor watches
16-byte granules. Replay still watches pages, which makes each comparison of the executors a test of that.
`log_append` with 16 KiB payloads and an unsynchronized counter, racy in all 29,385 schedules, costs 0.21 ms
per schedule against 6.0 ms under replay (one run on a loaded machine).

Faults still need a replay. Translated code can fault at a shadow address where native code would go on
and write bytes that are not logged.
