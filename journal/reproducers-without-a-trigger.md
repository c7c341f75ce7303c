# Three reproducers whose triggers other fixes removed

These reproducers from independent testing no longer reach their bugs, and fail as written. Each passes on commit f264df3 with another trigger.

| Script | Why its trigger is gone | Other trigger, and the result | Test |
|---|---|---|---|
| `seed_on_main_stack.py` | A directly called `rdrand` is now virtual. The seed is the same in every process, so "complete" is right; the script's control gives it too. | An indirect call: incomplete, with one divergence | `test_seed_of_main_is_a_divergence` |
| `html_replay_ignores_fingerprint.py` | `cpuid` in a function with a symbol is now virtual, so the replay does not diverge. | No symbol and an indirect call: `replay` exits with 3, and the page shows the divergence | `test_timeline_of_a_diverged_replay_has_a_warning` |
| `pending_reported_as_blocked.py` | A worker recreates its removed cache directory. | A file in its place: both runs list only `pending` prefixes | `RecoveryTest.OneFaultyWorkerLeavesUnexploredPrefixesPending` |
