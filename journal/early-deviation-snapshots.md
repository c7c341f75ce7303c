# Snapshots under deviations before the first thread

The steps before the first thread creation run natively and cannot be undone. A deviation in them therefore sent its whole
subtree to `replay`.

| Option | Result |
|---|---|
| An earlier snapshot | Not tried: setup code may call `mprotect` or the real kernel, which a snapshot cannot undo. |
| A second memoizing process | Not tried: it keeps the first cache, but must share the job's memory budget. |
| Restart the only process, with the snapshot under the early entries | Chosen. Each restart loses the private cache. |

A prefix that ends before the first thread creation is replayed, so a subtree without later entries causes no restart.

The program of `test_subtrees_of_deviations_before_the_first_thread_are_memoized` has 700 schedules. In one run of the
first version, it took 0.19 CPU seconds, against 1.68 with `replay`. That version also replayed a schedule whose mismatch
ended the first batch of a new process. Programs with a costly cache have not been measured.
