# The cache's memory budget

## Problem

The cache had a fixed size, whatever the machine had. The segments of the replication tests did not fit, while a worker in
a small container could pass its limit. A LevelDB test also ended its memoizing process with code 125 in 33 of 764 schedules.

## Decision

A job gets two thirds of the memory per core of its machine or control group, and
[divides it](../docs/contributors/executors.md) among its parts. The last third is slack for the worker, a replay and the page cache.

- The first touch of a page is costly, and a short run never needs a large cache. So the cache starts with at most 640 MiB and
  grows with time.
- Evictions leave holes. The host's heap now merges adjacent free blocks, returns free memory to the kernel, and a schedule
  that does not fit is retried. Fragmentation is the presumed cause of the exits with code 125; they were not reproduced
  before the change. An allocator with size classes was not tried.

The gain was not measured apart from the third version of the [predictions](predicted-schedules.md).
