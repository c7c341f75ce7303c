# A review of storage groups, chunk files and worker exclusion

The question: can these features lose an acknowledged chunk, or call a run complete wrongly? One wrong answer was found, in the exclusion of a worker.

## Findings

**A baseline hid a worker's records from `resume --without-worker`. Fixed.** A copied chunk lost its statistics, and with them the worker's name.
`worker-0` computed a run at bound 1 (1,855 schedules), and a run at bound 2 reused it. After `--without-worker worker-0`, the second run still had those 1,855
records, reported that the worker's results were set aside, and ended complete. A fully reused run refused the option. Each later copy would have inherited the records.
A copy now keeps the name. Checks still skip copies, which they recognize by the missing end time.

**A new group cannot join while group 0 has no free byte. Documented.** Another file took all free space, and the three nodes were killed and restarted.
A new group stayed `unknown` for 16 s, and joined once that file was removed. Joining is a write to the catalog, which needs the reserve. In one of three such restarts,
`cluster up` also waited for over 120 s, since two nodes could not catch up. Nothing was lost.

## Read

| Code | Suspicion | Why it does not hold |
|---|---|---|
| `chunk_files.cpp` | A missing sync, or a crash between file and index | The file, and at size 0 its directory, are synced before the batch with the position is written |
| | A torn append, or `ENOSPC` | The next append starts at the size that RocksDB has recorded |
| `space_reclamation.cpp` | A file is removed before its deletion is durable | The log is synced after the scan for deletions, and a deleted run takes no writes |
| `object_store.cpp` | A crash in the migration | Nothing is rewritten. Version 3 is in the batch of the first position, after any write of version 2 |
| `group_drain.cpp`, `storage_node.cpp` | A write is acknowledged after the last copy | A node checks for retirement again after its commit |
| `chunk_feed.cpp`, `active_run.cpp` | A stale map or list | A retired node fails the listing, and a seal compares the list. All four users of `RunVerifier` set it |
| `baseline.cpp` | A drain during a copy | The new run lists the group, which resolves to its successors. A missing chunk is a gap |

By reading only: a crash before a run's first batch leaves a chunk file that no key names. If the run is deleted before that node stores any of its objects, the file stays.

## Tried

Local clusters ran `counter 4 3`. Each final listing had the count and the sorted SHA-256 of a run without faults: 1,860,983 schedules at bound 4, and 257,522 at bound 3.

| Scenario | Result |
|---|---|
| Four groups, of which three are drained during a run, each with a simultaneous `--baseline` submission. SIGKILL 0.1 to 0.8 s into each drain: a source node, whose disk is wiped, and a node of group 0; all storage nodes and coordinators; two storage nodes and both coordinators. Two repetitions | Equal, with the drained nodes down |
| 12 rounds of SIGKILL of three or all six storage nodes, while a pool's workers get SIGKILL or SIGTERM | Equal. The count in `status` never fell |
| Then 8 bytes overwritten in each replica's chunk file, at different offsets, and a drain | Equal |
| One replica's file truncated and another's removed; after recovery, the third node killed | Equal |
| Release e407710 killed with a finished and an unfinished run, and upgraded in place; a group added and drained | The finished run is equal. The other is `incomplete`, and has all 75,108 schedules that it had listed |
| A coordinator, both workers and a source node under SIGSTOP for a whole drain; then the successor without a majority | `status` and `schedules` exit with 4. Equal once the nodes are back |
| All disks filled to the last byte during a run, with and without SIGKILL | Equal once space is free |

Not tried: power loss, so the syncs were only read; groups of five; network partitions; drains that take over a few seconds of copying. The pools' code was not read.
