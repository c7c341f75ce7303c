# Four injected defects that the tests missed

## Problem

At fbd54e6b, `scripts/inject_defects.py` missed four defects that a run at 47b57ed8 had counted as detected. A miss could mean that a fast path
was no longer reached, which would be a regression in speed.

## Causes

Each mutant got a log line where its defect takes effect, and three of them ran again in a build of 47b57ed8. **No fast path was lost, and the tool was not at fault.**
Each detection had rested on one incidental case.

| Defect | At 47b57ed8 again | Cause | Directed test |
|---|---|---|---|
| `keeping_checked_marks_across_helpers` | Not run | The test reads through `r15` before and after `free`. Since 3b2e420a `free` saves `r15` on the stack, so the planner no longer knows that both reads have one address. The fragment still includes all of `malloc` and `free`. | `read_around_scope_end`, whose helper has no frame |
| `taking_gaps_for_a_stream` | Missed | Of the 36 kernels, the only stream with gaps was a read in uninstrumented code. That adds inputs, which changes no record. | `kernel_with_gaps`, which writes |
| `trusting_probed_writes` | Missed | The check rejected 42 predictions in three programs of its scenario, but only 1 of their 432 records depended on it, in a program that the test does not run. | `overwritten_semaphore.c`, in which 15 of 49 records do |
| `remembering_a_batch_for_any_clock` | Detected three times, by the second batch only | Not isolated. The passed order must be executed before the racy one, with an equal batch, and the ends of batches depend on hashes that include addresses. | `PassedBatchIsCheckedAgainUnderAnotherClock`; the random unit test detects it too |

The tool counts any failed test as a detection. The two that it misses at 47b57ed8 now were therefore either detected by chance, since measured costs decide when
predictions run, or counted because of another failure.

## Wrong guesses

Three programs for the probed writes gave no difference. A plain write does not wake a blocked thread, so a probe sees it only when a thread arrives at its operation. A wrong
prediction of a parent fails anyway, and its execution stores the right variant again. So the wait must end the segment that copies the value.
