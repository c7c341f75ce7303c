# Storage recovery

## Epochs

An acknowledgement from a node that has since lost its disk must not complete a majority.

| Option | Assessment |
|---|---|
| One epoch number, stored durably; a starting node takes the peers' maximum plus 1 | Rejected on paper. A wiped node forgets its number. With five nodes it can have learned `e` from another node's unfinished recovery, hear `e - 1` from three peers, and choose `e` again. A rolled-back disk also restores an old number. |
| A random incarnation per node, compared between the members of a quorum | Chosen. It needs no order and no disk state, and a start costs no extra `fsync`. Adoption is a compare-and-swap, because a delayed request could otherwise restore an old incarnation. |

With the comparison disabled, the directed test `AcknowledgementOfWipedNodeDoesNotCompleteMajority`
fails, but 60 seeds of the random storage fault test still pass. The race needs a directed test.

## Damaged stores

The first version replaced the store with an empty one on any sign of corruption, and recovered from
the peers. That assumed that damage is independent between nodes. A bug disproved it: when two runs
added one new block in the same group commit, the second read the block before it was written and
reported corruption. It was seen on a single embedded node, but all replicas run the same code on the
same requests, so two simultaneous submissions could have emptied all of them.

A node now copies every intact object from the damaged store before it recovers. A false or
correlated verdict costs time, and loses only what no node can read. Repairing single objects in place
was rejected, because RocksDB stops taking writes once a compaction meets a damaged file.

## Blob files

Objects first went into RocksDB blob files, so that compactions would not rewrite them. After
deleting a run with 2.0 MB of 2.2 MB, the store still took 2.2 MB: a blob file lives as long as any
of its values. Chunks are now ordinary values whose keys ascend with the sequence number, and the same
test ends below 0.5 MB. A read by ID costs a second lookup.

## Read errors

A read that failed with EIO only failed its request, and the scrub retried the same page forever.
Treating every EIO as damage would copy a whole store after one transient error. The first error now
reopens the store, which restarts the scrub; a second one starts the salvage.

## Throughput when a node dies

One 2 s window after a storage host's death had 77% of the earlier schedule rate. There were two causes.

| Finding | Evidence |
|---|---|
| Most of it was the measurement | Without any fault, windows range from 84 to 111% of the rate, while the cores' busy time stays within 97 to 103%. One window after a death had 71% of the rate and 99% of the busy time. |
| The benchmark could also hide a stall | Each of its workers used all cores, so an idle worker sped up the others. With one core each, a coordinator's death shows a dip of up to 4 s that was invisible before. |
| One stall was real | A worker that preferred the dead host waited 250 ms for its next program. In simulated time, the first window had 343 schedules, and 386 without a fault. |

| Delay before the next node is asked | Result |
|---|---|
| 250 ms | The stall above. When all workers download at once, every read is slower than that, and the load triples. |
| 3 s if the node has just answered | No extra load, but a death during a download would stall the core for 3 s. |
| Four times the slowest recent response, 15 ms to 3 s | The first window has 377 to 388 schedules; windows without a fault have 379 to 395. But with slow disks, one of 16 workers downloaded a file twice. |
| Eight times the slowest recent read, its wait for the first node included | Chosen. The delay after fast reads is the same, and no file is downloaded twice in that test. |
