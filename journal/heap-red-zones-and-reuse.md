# Red zones and the reuse deviation

## Red zones

A write one byte past `malloc(10)` passed. A shadow of addressable bytes in guest memory would have become an input of
every segment. Instead a red zone is freed memory to the race filter, which now keeps freed bytes exactly and not by
16-byte granule. Only the reporter tells the two apart. An allocation makes one helper call and no request.

A free erases the segment's earlier marks on its bytes. So `free` marks only the requested bytes, or it would erase an
overflow that precedes it in the same segment.

## Other reuse

Two bugs were missed: a version check by address that needs another thread's block, and a stale pointer that the
thread's own reuse made valid again.

| Option | Why not |
|---|---|
| A request in each `malloc` | It ends the segment, and storage tests allocate thousands of blocks per step. |
| A request in each thread's first few allocations | Temporary strings use them up. |
| A shared free list in guest memory | Every allocation would depend on the order of the threads. |
| Scanning stacks for the freed address | It loads memory on cache hits, and misses pointers in globals. |

Each segment now reports three masks of size classes. The host offers the deviation after the step, and applies a forced
one before it, through one word in the thread's heap state. The race detector's knowledge of sharing is not used, because
the tree must be the same without it.

A wrong guess: the first test freed and reallocated directly after the first `pthread_create`, and found nothing. All schedules
share that step, so it cannot deviate. It now takes new blocks by default.

## Suspending reuse

New blocks were offered three times per thread and size class, and not in segments of more than 16 blocks. A stale pointer in the
fifth round passed. More offers would grow with the length of a test, and each gives other addresses to the cache. The deviation now lasts for the rest of the
schedule and applies to all threads. One offer then covers every later use after free, and all such schedules share one set of addresses.
The root schedule has fewer reuse offers in 13 of the 24 programs of `bench.toml` and `storage.toml`, such as 79 fewer of 676 children in `block_cache`,
and one more in `snapshot_isolation`.

The offer of another thread's block keeps its limits. It cannot last, because each such allocation needs a happens-before edge.

## Blocks of cleared containers

A segment that freed more than 16 blocks was no donor, so an address comparison after `clear()` passed. Treating it like any
other donor would displace the donors of single blocks and use up their three offers. Such segments have a table of
their own instead, with one offer per receiving thread and size class. The schedules with at most one forced switch
stay the same in `bench.toml`, and grow from 8,761 to 8,774 in `storage.toml`, by at most 1% per program.

## Uninitialized locks

A new block was all zeros, which is a valid mutex. A tag written by `pthread_mutex_init` cannot be required, since static initializers and
`std::mutex` write none. So the start of a new block is filled with a pattern.
