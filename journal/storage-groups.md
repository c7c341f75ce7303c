# Storage groups

## The problem

Every storage node held and checked everything. Three nodes were two thirds busy at 1.1M records per second, the target is 10M, and a night that filled its disks could not be given more.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which group takes a chunk? | The writer's least busy one, and another after a refusal | A hash of the run and program: a full or dead group then stops its programs, and a new group needs a migration. |
| How does a reader find a chunk? | It asks all groups at once, and each returns what it has | Storing the group in the sealed chunk set: a drain would then rewrite immutable seals. A negative lookup costs microseconds beside a chunk of tens of kilobytes. |
| What does a worker do without a list? | It writes to group 0, which every run has implicitly | Waiting for a coordinator: a worker that reaches only storage, or has a spool from before its restart, could store nothing. Each run needs group 0 for the catalog anyway. |
| How do running nodes learn of a group? | Its nodes announce it; the catalog has the addresses | Reading the cluster file again: pool workers and users have static bundles. |
| Where do programs go? | To group 0, or another while that is full | Only to group 0: a full cluster would then take no run after growing, which is the main reason to grow. |
| How does a drain change the runs? | One write of the map names the successors | Rewriting each run's list: up to 5,000 writes, while the group's readers wait. |
| Who copies? | The leader, through ordinary listings and writes | The nodes themselves: faster, but a second copy protocol. See the figures. |

## What a drain must fence

The first design had one fence: a majority refuses new chunks, and then a caught-up majority is copied. Two interleavings break it. Both were found on paper, and each has a directed test and an injected defect.

1. **A closed group still gains counted chunks.** One node has an unacknowledged chunk. Repair or a reader's write-back brings it to a majority after the copy has listed the group.
   The reader counts it, a seal may name it, and the drain deletes it. Refusing readers for the whole copy would have taken `status` away for hours, so there is a second fence, with a short second copy behind it.
2. **A fence is lost with a disk.** A and B are fenced. A loses its disk, merges from C while B is down, and the two acknowledge a chunk. Group 0 lets such nodes take chunks so that runs go on.
   A further group need not: the workers have others.

A third hazard is not in the protocol. An erased node has a tombstone for every run, so reusing its directory in another group would delete those runs there. A directory therefore names its group.

A fourth concerns liveness, and was found by reading the finished code. A full group 0 is a normal state of a grown cluster. A worker with a late chunk of a sealed run knew only that group, so its spool
never drained, and it got no more work. The simulation missed that, since all its faults end. Heartbeats now name such runs, and the leader adds a group to them.

## Testing

Seeds from 10,000,000 on add and drain groups under all other faults. The refactoring before the feature left the logs of seeds 1 to 40 identical. Earlier seeds still draw the same clusters and faults.

Random seeds were weak at the narrow races: "forgetting the successors" passed 75 seeds, since a large run usually lists the successors anyway. So `defects.toml` can now name a directed test.
"Answering before catch-up" is no longer found by the first 200 seeds either, and moved there too.

Seeds 10,000,001 to 10,008,000 and 10,500,001 to 10,502,000 all passed, with 781,000 faults, 1.8 million acknowledged chunks and 684,000 answers. The drain's margin of space came later; the first 200 passed again with it.
In an earlier build, seed 10,002,116 found a `status` that was incomplete with 0 unexplored prefixes.

They passed again after the changes for [restarts](cluster-outages.md#why-status-failed-after-a-restart), free space and the [summary audit](summary-audit.md), with 777,000 faults. All 29 injected defects were detected.

## Figures

`bench/synthetic_load.py --programs 20 --operations 11 --chunk-interval-ms 100 --phase-seconds 6 --throughput-seconds 12 --workers 22 --other-cpus 26 --group-cpus 1`,
with and without `--storage-groups 4`, on a quiet machine with 32 cores. The three nodes of a group share one CPU, which they saturate. Medians and ranges of 3 runs, in records per second:

| | One group | Four groups | Ratio in each run | Bytes written per stored byte |
|---|---|---|---|---|
| 62b19b84, before the [faster node](chunk-files.md) | 0.46M (0.46 to 0.49) | 1.57M (1.51 to 1.95) | 3.3 to 4.0 | 2.1 to 3.1 |
| With it | 0.57M (0.52 to 0.58) | 2.12M (1.78 to 2.50) | 3.4 to 4.4 | 1.02 to 1.08 |

A coordinator used at most 0.09 cores. The drain of 13 GiB took 202 s [on separate machines](ten-million-records.md). It left the other groups with 3 to 7% of their disks free,
since the check before it ignored what running runs would add. That check now has a margin.

## Ten million records per second on separate machines

The question for a cluster: do four groups store 10M records per second for five minutes, with an exact count, when each node has its own disk and network?

| Hosts | Cores each | Role |
|---|---|---|
| `host0`, `host1` | 4 | etcd and the coordinators |
| `host2` to `host13` | 4 | four groups; each node stores about 13 GB |
| `host14` to `host22` | 8 | 72 synthetic workers, which offer 12M records per second |

```sh
scripts/build.sh heddle heddle-cc load_generator
heddle cluster init build/load --etcd host0 --coordinators host0,host1 \
  --storage "$(seq -s, -f 'host%g' 2 13)" --storage-groups 4 --pool load
# Copy the tree, with build/bin, build/lib and build/load, to every host. On each:
bench/start_load_host.sh build/load HOST /var/tmp/load 8 6
# On one of them:
bench/synthetic_load.py --cluster build/load/cluster.toml --programs 70 --operations 11 --phase-seconds 10
```

The last command prints the verified count every 10 s. It exits with 0 if the run is complete, all 70 programs have one count, and a listing has as many lines.
The run has about 4.2 billion records, extrapolated from 20 threads. [The result](ten-million-records.md) was 11.7M per second.

## Free space

Workers first balanced by load alone, so an old group filled first. Each acknowledgement now carries the node's free bytes, and equally busy groups are drawn in proportion to them.
That alone would send nearly everything to one new group until it is saturated, since a worker rarely has two writes in flight. So a last write of over 250 ms counts as a running one.
In the simulation, a group with a tenth of the free space gets about a tenth of the chunks, and over nine tenths once the other is slow. The throughput of unequal groups was not measured.

## Full disks

With one node down and one full, a chunk on the third may or may not be acknowledged. A reader may neither omit it nor count it without a write, so no protocol avoids that write.
Write-backs now use a quarter of the reserve. That alone would not last: the full node would acknowledge the worker's retry, and the worker would send the next chunk. So it acknowledges no upload while it is full.

A node without any free byte that restarts while it lacks a catalog record still counts as down. Keeping the copy in memory would not help: the node cannot know that it never accepted the record,
so a reader must write it again. A preallocated file to give up would help, but costs 32 MiB in every data directory, and whatever filled the disk would take that too.

## Not done

- The verifier is not divided among the coordinators. Its cost is per chunk, and it was far from the limit.
- The margin of a drain is a fixed factor, not the runs' estimates. If the other groups fill nevertheless, the drain waits for space.
- A new leader that finds a retired group lists all its runs again, while their `status` waits.
- An unmarked directory is still adopted by a cluster that has never caught up. It equals a restored backup byte for byte, and the released manual restores a backup by removing the marks.
