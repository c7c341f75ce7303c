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
