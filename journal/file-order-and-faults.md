# Ordering, torn reads and faults in files

## Problem

The first kernel model promised more than Linux. With one clock per file, a `pread` of one page ordered a thread after a
write of another, which hid a race. A mapping was a copy that never faulted: a store to a read-only one passed, and a store
beyond the end was found only within 16 pages of it. Calls were shown to the race detector as plain accesses to the mappings,
so two calls raced whenever a mapping existed.

## Where the last writer of each byte is kept

| Option | Result |
|---|---|
| A clock per page in guest memory | Not built. It costs a request per page, each read gets the order of other threads' writes as an input, and two records in one page still share a clock. |
| An interval map per file in the host | Chosen. A write makes one request instead of two, because the reply is the file time. |

The host also has the vector clocks, so it decides whether a read can tear. The rule's "unordered with the write" is not enough:
Linux serializes the writes of a file, so a thread that has itself written the file later cannot see the earlier write in part. The former
bytes are in a ring per writing thread, whose position depends only on that thread's writes. Appends, and writes within one page, save nothing.

The rule for sockets needed an exception too. After `FIONREAD`, `MSG_PEEK` or a hangup event, the bytes have arrived on any kernel, and
a short read there would be a false bug.

## Faults

| Option | Result |
|---|---|
| Treat the pages as freed in the race detector | The old way for truncated pages. It needs `race_check`, misses uninstrumented code, and cannot express read-only pages. |
| Real `mprotect` in both executors | Not built. Every change of a mapped file's size would send the schedule to `replay`. |
| Real `mprotect` in `replay`, and a check of each segment's pages when memoizing | Chosen. Only a schedule that faults is replayed. The check replaces the one for `munmap`, whose cost grew with the number of unmapped ranges. |

A call's access to a mapping is now atomic for the detector, so it races with the program's plain accesses only. The first design also
treated the growth of a file as a write to the new pages. That is a false race if two threads append to one page and the second reads its own bytes.

Mappings of an input file used to share the file's own addresses, so they could be neither protected nor unmapped. A file of 256 KiB or more now has 16
further real mappings, which are handed out; a smaller one is copied.

## Socket buffers

The charges were measured on Linux 7.3 with `TIOCOUTQ` and `SO_MEMINFO`: 768 bytes for a Unix write of up to 192 bytes, then 1,280, 2,304
and 4,352; 832 for a small UDP datagram. TCP has no exact rule. These bytes fitted before the first `EAGAIN`, with writes of 1,000 to 100,000 bytes:

| Send buffer | Receive buffer | Linux | Old model, at least | Model |
|---|---|---|---|---|
| 4,608 | 2,304 | 3,728 to 4,032 | 6,912 | 5,760 |
| 8,192 | 131,072 | 80,357 to 91,192 | 139,264 | 73,728 |
| 32,768 | 32,768 | 40,960 to 49,000 | 65,536 | 49,152 |
| 400,000 | 400,000 | 506,898 to 596,449 | 800,000 | 600,000 |

A quarter of a second later, Linux had accepted 1.2 to 2.2 times as much.

## Undeclared files

A worker cannot tell a missing fixture from a log that the test expects to be absent, so the manifest lists the names beside the inputs.
Refusing every failed lookup would block each test of recovery. As a part of the program's identity, the list would end the reuse of a baseline
whenever a report was written to the directory, so the identity omits it. The runtime keeps the names outside its arenas, so that no inode number depends on them.
