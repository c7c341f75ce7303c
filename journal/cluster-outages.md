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
