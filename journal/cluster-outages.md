# Outages and wrong answers about the cluster

These are the decisions that had alternatives.

## A listener that survives EMFILE

gRPC 1.51 logs one failed `accept4` and never polls the socket again. Exiting on that log line would have needed a supervisor, and
unauthenticated connections could then restart a node at will. `SocketListener` accepts the connections itself and hands them to gRPC. That also
lets it keep a quarter of the descriptors free, so RocksDB does not get `EMFILE` either.

## Revocation

Refusing a revoked caller in the handshake is cheapest, but the caller then sees only a closed socket. The server therefore checks the first call with each
certificate and answers with the cause. The client does check in the handshake: before, it uploaded programs to a revoked server and only discarded the answer.
The serial number is read with `ASN1_get_object`, since `d2i_X509` takes 0.3 ms and every command loads the whole list.

`cluster init` parsed the whole list for each revocation, and every bundle's cluster file. With 1,000 workers on their own hosts, removing them all now takes 1.8 s of CPU time instead of 145 s,
and an unchanged run 1.1 s instead of 28 s (single runs).

## Name lookups

Recreating a failing channel has two faults: it aborts a slow handshake, and calls wait on the new channel where they used to fail at once.
A second channel that connects beside the failing one has neither.

## Deletion

Compacting each freed block by itself still rewrites a file of level 1 with the ten below it. Garbage is counted instead, and compacted at a sixteenth.
The first version measured each freed block with `GetApproximateSizes`, which returned 0: an index separator lies above the key, so both ends of a one-key range
fall into one data block. The size is now stored in the run's reference.

## Hung disks

The age of the oldest write misses an idle node, which is what an operator looks at before maintenance. So nodes also probe: `futimens` and `fsync` on the
directory need no block or inode, and work on a full disk. A timeout on a worker's preparation would have failed large programs on every worker in turn; the probe does not depend on the program.

## Foreign directories

Two unmarked foreign directories confirmed each other, and empty peers were no evidence. The missing fact was whether a peer has ever caught up in this cluster,
since it then knows every earlier run. That is now a second mark file. Storing the cluster ID in the store would not have helped, because the directories in question predate it.
With no such peer and no results, a foreign directory still equals a restored backup byte for byte.

## All workers reconnect at once

Handshakes run on gRPC's polling threads, and share them equally. Past a certain number, each takes longer than the caller's 8 s, and all the work is lost. gRPC 1.51 does not say when a handshake ends.
Counting the calls of a certificate verifier would tell, but peers that never get that far would then use up the limit. `AcceptPacer` counts the recent connections with unread bytes instead, and the others wait in the kernel's backlog.

A scaled model had 1,200 TLS clients with an 8 s timeout, and a storage node that ran for 8 ms of every 100. Both builds ran once, at the same time:

| | Connected | Attempts | The node's CPU time |
|---|---|---|---|
| Before | 253 after 60 s | 7,138 | 9.2 s |
| With pacing | all after 21.5 s | 2,130 | 3.0 s |

A new client still waits in that backlog with the workers.

## Spools that drain, and packet loss

I changed nothing for these, since I could not make today's code fail. Repair already has its own write queue, and a slow leader yields.

| Experiment | Slowest `status` | Slowest short run |
|---|---|---|
| Simulation, a model of TCP with 20% loss at the leader; 20 workers, 4 seeds | 0.5 s | 8.6 s |
| Simulation, all storage down for 20 s, then slowed to about 1.3 times the offered writes | 0.2 s | 3.6 s |
| Processes on 3 overloaded CPUs, 51 MiB in the spools of 100 synthetic workers, drained in 7 s | 2.0 s | 8.5 s |

None has the night's backlog, so they do not show that its failure is gone. `bench/outage_latency.py` is meant for that, and needs about 32 idle cores. On three CPUs its workers were the bottleneck,
and a short run took over 30 s even before the outage.

## Commands while spools drain, on 32 idle cores

One run of `bench/outage_latency.py --workers 500 --rate 900000` at 2c2274f. After all storage nodes were killed and restarted, they took no record for the first 5 s, and then up to 1.7M per second.
One `status` of 34 failed after 10 s, and one short run of 27 failed; both say that the nodes had not yet caught up. The median `status` took 0.21 s and the slowest short run 6.2 s. At e407710, `status` failed for 50 s.
So the first seconds after a restart still miss the target of 2 s. In a separate run, an empty node caught up at 483 MiB/s.

## Why `status` failed after a restart

I first suspected the merge, which lists every object of a run. A profile showed gRPC, TLS and the kernel instead: the workers took the CPU time that the recovery needed.

| Cause | Change |
|---|---|
| Each worker resent all its pending chunks, about every second, to nodes that refused them | A node that refuses a run's chunks gets one a second |
| Coordinators and peers waited in the backlog among 500 handshakes | They reconnect within 0.2 s, and workers within 3 s |
| Eight validations per core starved the threads that answer | No more than the cores |
| With a node down, each chunk in flight had its own write-back, and was validated twice | Batches, and no validation of a stored chunk |
| Listings queued behind the downloads of starting workers | A queue of their own |

`bench/outage_latency.py --workers 500 --rate 900000 --phase-seconds 10`, on 32 cores with three for the storage nodes. The table has the slowest `status` of each of three runs, in seconds.
The first two columns alternated, after an outage of 25 s. The last is from another machine, after 20 s; in its first run the host withheld 113 CPU-seconds.

| Fault | Before | With the first three changes, and workers at 1 s | With all |
|---|---|---|---|
| All storage nodes restart | failed at 10, failed at 10, 7.6 | 2.8, 4.0, 3.3 | 2.2, 1.6, 0.8 |
| One is killed and restarts | | 4.4, 2.6, 3.2 | 2.1, 0.3, 0.2 |
| All workers restart, with empty caches | | 1.9, 6.4, 7.5 | 3.0, 1.1, 1.1 |
| The leader runs for a fortieth of the time | | 1.5, 1.9, 2.1 | 1.4, 0.6, 0.7 |
| Slowest short run in any of these | 12.4, 8.0, 7.9 | 9.1, 9.3, 6.7 | 10.0, 5.0, 6.1 |

Two more runs at 282a775, with `--outage-seconds 20`, gave a slowest `status` of 1.95 and 1.87 s, both after the restart of storage, and a slowest short run of 6.9 and 7.0 s. No call failed.

In the last column no call failed, and the two undisturbed runs had 442 calls of `status`, all within 1.7 s. The changes were measured in these two groups, and not one by one.
After a long outage of a whole group, workers now resume up to 2 s later.

A restart of all nodes still costs time in proportion to a running run's chunks, since peers and coordinators list it again. With the millions of chunks of a team's night, that is many seconds.
A reader could keep its cursor if the node proved by the run's digest that its log is unchanged.

### A queue longer than the timeout

With fewer validations at once, a simulated run on slow nodes made no progress for an hour. The queue was limited in bytes, so each write outlasted its client's 10 s, and came again.
A node now refuses a run's writes beyond an estimated 4 s. My first estimate was the age of the oldest write, which admits a whole burst: a node with time for 400 writes acknowledged 121.
With the queue's length times the recent interval between completions, it acknowledges 280. The rest are writes that were admitted late in their client's timeout.

### Coordinators that call themselves slow

In the night at a1b3f8c, both did so within one second, 10 s after the start, and again within 6 s after the seal. That points to etcd or the network, which the detector includes on purpose; I did not find the cause.
When all are slow they share the partitions again, so they moved for 0.4 s and 6 s. I changed nothing.
