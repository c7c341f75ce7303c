# Checking the promises under faults

## Problem

The unit tests of the ledger and the coordinator each apply one fault that their author thought of. The promises must hold for
combinations. The checks here were written from the promises, separately from the code under test.

## Design

**What counts as ground truth.** Comparing only the final report with a fault-free one is too weak for this design: a lost chunk
becomes a gap and is explored again, so the final report hides even an acknowledgement before fsync. The simulation therefore
observes each disk's syncs and each writer's acknowledgements, and bounds every answer from both sides: at least what was
acknowledged before the request, at most what a majority has synced. For the same reason, the real-process harness reads the
disks with `ldb` after a power loss, before the nodes can repair them.

**How to observe an acknowledgement.** Counting successful responses on the wire would repeat the epoch rule inside the checker.
Instead the quorum client logs "chunk acknowledged" where it tells its caller. One line serves both tools.

**Power loss on real processes.** SIGKILL keeps the page cache, and an `LD_PRELOAD` shim would test a model of the file system.
Each node has ext4 on a loop device, shut down with `EXT4_GOING_FLAGS_NOLOGFLUSH`. The scenario first proves that an unsynced file
really disappears.

**Partitions.** A TCP proxy acknowledges packets and resets connections, which is kinder than a real partition. A wrong static
neighbour entry in a network namespace drops one direction silently and needs no firewall.

**Injected defects.** Switches in the product were ruled out, and decorators cannot reach the verifier. A table of text
replacements, each compiled into one object file and linked in front of the libraries, costs a few seconds per defect.

## Defects found

The first full run passed 9,970 of 10,000 seeds.

| Found by | Defect | Fix |
|---|---|---|
| 3 of the first 500 seeds | One worker that was briefly out of memory made a run end incomplete. Healthy workers had only looked absent, so one attempt sufficed to abandon a schedule. | The leader waits 10 minutes of its own rounds for absent workers. |
| 9 of the first 500 | A sampling run dropped diverged samples without a word. | They are reported. |
| 12 of 10,000 | A bug that was stored only as an ancestor had no output, because repeated ancestors omitted it. | They repeat it. |
| 7 of 10,000 | A run never ended. Granting a retry made an idle, excluded slot count again; the program then seemed to have two slots, and lost the only useful one before its seek had finished. | Exclusions no longer change with a grant, and a seeking slot stays. |
| 6 of 10,000 | The count fell after a cancellation: a status counted chunks that arrived between the seal's last read and its compare-and-swap. | A live result is returned only if the run still explores afterwards. |
| 3 of 10,000 | With 5 nodes, a wiped node "caught up" from another wiped node and two lagging ones, and reports then lacked acknowledged results. "Three peers of five" tolerates only one lost disk. | Those three must be caught up themselves; otherwise all four peers are needed. |
| 2 of 10,000 | A late conflicting record did not reopen a sealed run if the heartbeat that reported its upload was lost. A report could stay complete. | The leader also compares storage's chunk counts with the seals, once a minute. |
| 2 of 5,300, after those fixes | The audit of late chunks missed a conflict in an incomplete run, because the live result does not compare records that are stored only as ancestors. | The audit builds the exact result. |
| 30 minutes on real processes | A wiped node needed 230 s to catch up on 290 small runs on an overloaded machine: it fetched the same libraries again for each run. | It first references the copies that it has. The gain was not measured. |
| First power loss on real processes | A storage node aborted on an I/O error, in an assertion of RocksDB's file writer. Debian builds it with assertions. | RocksDB's messages go to the node's log instead of a file on the failing disk. |

The stricter catch-up rule has a cost: if three or more of 5 nodes restart while one stays down, counts wait until it returns.
Runs still continue and complete. Three nodes behave as before.

## The smaller promises

The first harness used only `run`, `status`, `cancel`, `resume` and `wait`, mostly with the replay executor, and its reference
came from the executor under test. A second reading of the documents added `list`, `delete`, retention, `replay`, `unexplored`,
sampling, exit codes and generations. Reading the coordinator against them found five defects, and the harness a sixth. Each has a
test in `stale_state_test.cpp` that failed before its fix.

| Defect | Fix |
|---|---|
| `list` came from the coordinator's copy of the catalog, which could lack an accepted run. | Each change also writes one fixed key. `list` reads its revision, and requires that the copy has reached it. |
| A coordinator without etcd reported a sealed run as running, as soon as one worker could not reach the other coordinator. | Such an answer is flagged, and the client uses it only if all coordinators agree. Refusing it always was rejected, because it hides progress during an outage of etcd. |
| A delayed `cancel` stopped a resumed run. A delayed `resume` restored an old bound. | Both name the last resume that their client saw. |
| A delayed submission recreated a deleted run, without its files. | A deleted ID stays revoked for a day, under a lease, so that the metadata store does not grow. |
| An upload that expired while in progress ended with exit code 2 and "has been deleted". | It is refused with exit code 4. |

With the new checks, the unfixed code still passed the first 360 simulation seeds: the defects need two or three faults in a
particular order.

A third reading found five checks missing on real processes: the `completed_bound` of a running program, an attached `run` that
gives up during an outage, an expired run that returns to `list`, a sampling seed other than 0, and full disks on all workers. It also
found two races in the harness, neither of which had occurred: `umount` could precede the exit of a killed worker's test processes,
and a node could delete a file between `fallocate` and the assertion that its disk is full. Both operations are now repeated.

## Wrong guesses

- The first monotonicity check compared all counts, and failed on 2 of 100 seeds: `report` of a running run counts schedules
  stored only as ancestors, and `status` did not. The check was then relaxed for that pair, in the belief that an exact `status`
  would read every chunk twice a second. Both were wrong: [few chunks suffice](incremental-verification.md#exact-live-counts).
  The check is strict again, and covers listings too.
- The first defect script accepted any violation. One "detection" was really the lost-heartbeat defect above, which also
  failed without the mutation. Each defect must now break its own promise.
- An off-by-one at a range boundary was expected to give a wrong count. It cannot: storage refuses a chunk that omits a record
  of its range, so the defect shows as a run that never ends.
- A storage node that never recovered looked like a defect. The harness had not synced the removal of the file that filled its
  disk, so the next power loss restored it.
- With the wider workload, 6 of 3,000 seeds ended with schedules that the only worker's full disk had blocked. Retrying the
  download for two minutes made them pass, but broke the unit test that required such a run to end within 5 s. For a while the
  simulation then accepted a `resume`. The wrong assumption was that one rule must serve all blocked schedules; see
  [transient failures](transient-failures.md). The check is strict again.
- The first 30-minute run with retention reported 738 acknowledged chunks on no disk. They belonged to seven runs whose submissions
  were never confirmed to a client. All were on three disks at the earlier reading, and retention deleted each run more than its
  1,200 s after the seal. The checker let only confirmed runs expire, which no shorter run could show. With the same rule for
  all listed runs, the recorded history has no violation; a new run at commit 00f6191 passed.
- A fix that adds one message changes every later random draw. That a failing seed passes afterwards proves little, so each
  round of fixes was followed by a new sweep, and the last one by all 10,000 seeds.
- Two failover measurements were too noisy to use: polled status counts (0% to 165% per window), and acknowledged chunks per
  second (12% to 294%, since chunk sizes differ by pass). The benchmark reads the workers' schedule counters instead.
- A rate of 71% after a storage node's death looked like a dip or like noise. On an idle VM, all four trials without a fault
  have the same 66 to 82% at the same time after the submission, with the cores fully busy. Its cause was not found.
- With deepening passes, 7 of 10,000 seeds never sealed. The first guess, a gap in the coverage index, was wrong: the
  leases ended without a chunk. A coordinator truncated the leases of every pass that it considered closed, and only a
  leader closes a pass with blocked ranges, so a former leader can end the new leader's retries forever. With truncation
  limited to dropped and postponed passes, all seeds pass.

## Throughput after a death

```
sudo scripts/run_faults.sh failover_benchmark build/failover --workers 4
```

One run of release 27a20d6 on a 32-core AMD EPYC VM: four workers of one core each explore 400 short programs. The table
has seven windows of 2 s after each death, relative to the 6 s before it. A dead host, unlike a dead
process, resets no connection. In all four trials without a fault, the rate of schedules is also a quarter
lower from the second window to the fourth or fifth, so the time that the cores spend executing is
the better measure of a stall.

| Death | Trials | Busy core time | Schedules |
|---|---|---|---|
| None | 4 | 97 to 106% | 66 to 105% |
| Storage node, process | 2 | 99 to 106% | 70 to 109% |
| Storage node, host | 2 | 99 to 108% | 74 to 112% |
| Coordinator, first 4 s | 4 | 22 to 62% | 25 to 51% |
| Coordinator, after 4 s | 4 | 97 to 104% | 67 to 109% |

## Long runs at d87c889

Seeds 1 to 10,000 of the simulation passed. They contained 627,000 faults, 1.6 million acknowledged chunks and 476,000 answers.

At commit d87c889, `run_faults.sh random build/random --seconds 1800 --workers 4 --heavy-load` passed on 16 cores of a saturated VM: 203 faults, 875 submissions, 19.4 million schedules in final
reports, 5,911 status answers and 119,633 acknowledgements. Its slowest refusal of a submission took 6.8 s. No fault hit a worker while it
[shared segments](../docs/contributors/executors.md#shared-segments) with another, so the run does not test that.

A second checker, written independently and not part of the repository, read 36 histories of that commit, with 2,049 runs, 36,739 commands and
1,183 faults. It found no lost result and no wrong count or verdict. It flagged two events: a worker with a hung disk
stalled a run, and a node exited with 4 because it started while `cluster rotate` was replacing its certificate.
It did not check clock jumps, overload or nodes of several releases.
