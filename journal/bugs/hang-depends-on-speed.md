# Hangs depended on the machine's speed and on earlier schedules

Independent testing of the executors found both (3 and 6), and gave two leads.

| Symptom | Cause | Fix |
|---|---|---|
| A finite loop passed under `auto` and hung under `replay` | A confirmed hang divided the CPU limit by 10 for the rest of the process | One limit. A schedule that only CPU time ends is `blocked`. |
| `while (!is_ready) {}` was a hang, blocked or "nondeterministic" | The cycle probe started by a timer, and raced with `max_step_accesses` | At that limit the root forks a child that runs the probe. Timed probes only skip ahead. Other schedules ignore the proof. |
| Lead: a loop of `rdrand` could be "proved" endless | The instruction is replaced by `ud1`, whose input the probe did not know | `ud1` and `ud2` end a probe. |
| Lead: one run passes and another reaches the limit of CPU time or resident memory | The two records were a divergence | The replay's record holds. |

Whether a schedule near those two limits is blocked still depends on the machine; blocked claims nothing.

The cost: an endless loop without instrumented accesses whose state never repeats has exit code 3 instead of 1, and takes 30 s in each schedule, where later ones took 3 s.
The last three tests of tests/semantics/test_long_schedules.py cover the first three rows. The fourth has no test, since it needs a run that ends at the measured limit.
