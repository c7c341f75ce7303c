# Race detection on access sets

**Problem.** A detector that works per access cannot check a segment that does not run. Reports still
need both stacks, and both executors must report the same.

| Design | Verdict |
|---|---|
| Per-access shadow cells for replay, sets for memoization | Not built: two detectors that must agree, and cells for a 200 MB heap. |
| Sets of machine-level accesses, with no instrumentation | Not built: compilers add speculative loads, which would be false races. |
| Sets of instrumented accesses as a filter, and a per-access reporter on suspect pages | Chosen. |

The chosen design needs no shadow call stack, so function entry and exit are not instrumented. A racy
schedule costs a replay, and the first one on a page costs two.

The cost against empty callbacks is in [docs/performance.md](../docs/performance.md). Marks are needed
for memoization and spin detection too, so `--no-race-check` saves only the filter.

**Weakness.** A suppressed race sends its schedule to replay like any other, so a library with a race in
every schedule runs at replay speed.
