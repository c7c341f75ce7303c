# The catalog in the ledger

## Problem

Release 27a20d6 kept each run's state in etcd. Raft assumes that a member keeps its disk. If member C lags, A loses its
disk and B is down, A and C form a quorum without the last writes, and `report` denied a finished run. The results were
all on the storage nodes, which already survive this fault, but nothing named them.

## Where the runs live

These options were compared on paper.

| Option | Assessment |
|---|---|
| Write to both, and keep etcd as the index | Every read must still ask storage whether etcd is stale, so etcd's copy only adds a way to disagree. |
| One ordered log for the whole catalog | A takeover settles all half-written records at once, but a lagging node must replace its state atomically, across pages. |
| One record per run, fenced by an epoch | Chosen. Recovery is "keep the higher version", which fits the existing merge. |

The design had only the leader write. Then a follower must forward commands, a client that reaches only a follower
is stuck while the leader lives, and nothing can change without etcd. The fencing does not depend on who takes the epoch,
so any coordinator may. Clients start with the first coordinator, which is usually the leader, so the epoch rarely moves.
This also removed the protocol by which all coordinators together vouched for a cached run.

## A wrong first guess

"A record on a majority is committed" is false here, because recovery copies records. Writer 1 stores X on node A only.
Writer 2 reads B and C, and its Y is delayed. Repair copies X to B, a reader reports X, and then Y arrives at C and wins.
Rewriting every record at each takeover would prevent that, but every local command starts a new coordinator and would
rewrite up to 5,000 runs. So a copy is marked as such and does not count. A reader rewrites only the records that it cannot
see accepted by a majority, which normally are none.

A second trap: the majority that is read after a promise must itself have promised. With the promise on A and B and the read
on B and C, the old writer can still commit on A (earlier) and C (later).

## The cost

A node that has not caught up may have forgotten a promise, and a sealed report may have been superseded. So with one of three
storage nodes down and another restarted, even `report` now waits. Before, it answered from etcd.

## etcd's later fixes

Debian 12 has etcd 3.4.23. Its changelog up to 3.4.45 has these fixes that touched Heddle's use.

| Fix | Effect on 27a20d6 | Now |
|---|---|---|
| Watch events lost after a compaction (3.4.31), a missing delete event (3.4.36), a watch going back in time (3.4.25) | A coordinator could miss a run or a death for good | No watches; membership is polled every 250 ms |
| Stale reads after a pause, a race of a read with a leader change (3.4.42) | "No such run", or a sealed run shown as running | Stale owners for one poll |
| The revision decreasing after a crash in a compaction (3.4.32) | The cache ignored newer values | Revisions are unused |
| Leases wrongly revoked (3.4.31), a renewal of a revoked lease succeeding (3.4.38) | A needless or late failover | The same; it repeats work only |

## Rejoining etcd

Replacing the member at every start, before `exec`, would need no second process. It fails without a quorum: a surviving
member remembers the old cluster, and etcd refuses to bootstrap next to it. Something must reset that survivor, so the node
supervises etcd. It cannot tell an old disk from a good one, and need not: etcd exits or stays silent, and is then replaced.
That was not enough. In the fault above, B returned to the new quorum without any error, although it had applied entries that
the others had lost. So each node also compares its keys with its peers'.
The first timeouts were fixed: ten reads of 1 s. With three clusters on two saturated cores, two of them replaced their members every
13 s for four minutes and never became healthy. A read now has 5 s, and the time before a replacement doubles from 15 s to 4 minutes.
Data of an earlier release is kept until a coordinator has marked it as migrated, since members may be upgraded minutes apart.

## New IDs for a new etcd cluster

In etcd 3.4.23, a bootstrapped member's ID is a hash of its peer URLs and `--initial-cluster-token`, and the cluster ID is a hash of the
member IDs (`etcdserver/api/membership`). Release f811b3c passed no token. A node without data and without a quorum to join thus came back
as the same member without its votes and its log. This is also why B above returned without any error.

| Option, compared on paper | Assessment |
|---|---|
| A token in the cluster file | It is the same at every new start. |
| A token from the clock | Nodes that start in different periods never meet, and two starts in one period share the IDs. |
| One node starts alone and adds the others | Each side of a partition gets a quorum of its own, which needs a rule for merging. |
| The waiting nodes agree on a random token | Chosen. The lowest name of a waiting majority sends it once to each, on the peer port that etcd is not yet using. |

That needs no consensus: if a message is lost or two nodes draw tokens, a member finds no quorum and is replaced like any silent one.

The node exited when its data was removed because the marker of disposable data vanished too, so it tried to keep a backup of a
directory that no longer existed. The doubling of the timeout, described above, was missing from the code, and is now there.
