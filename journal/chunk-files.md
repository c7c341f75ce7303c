# Chunks in files of their own

## The problem

A node wrote each stored byte 4.2 times with one run and 5.2 times with four: once to RocksDB's log, once in a flush, and two or three times in compactions.
Chunk keys ascend within a run, but each flushed table also has markers, log entries and other runs, so it overlaps all of level 1.
At 10M records per second that is over 500 MB/s per node. The target was 2.2.

## Options

| Option | Bytes per stored byte | Assessment |
|---|---|---|
| Blob files | 2, by reasoning | [Tried earlier](storage-recovery.md#blob-files): a blob file lives as long as any of its values, so a deletion frees nothing among retained runs. Forced collection rewrites the live runs, and the salvage would need a parser for blob files. |
| A column family with keys that ascend across runs | 2, by reasoning | Compactions become moves. But concurrent runs interleave, so a deletion rewrites their neighbours, and the check for lost table files works per family. Not built. |
| A column family per run | 2, by reasoning | Dropping one is cheap, but each creation rewrites the options of up to 5,000. Not built. |
| A table partitioner | 3, by reasoning | RocksDB 7.8 applies it to compactions, not to flushes. Not built. |
| One append-only file per run, with the positions in RocksDB | 1.1, measured | Chosen. |

The files are no second storage engine: they have no index, checksum or recovery of their own. RocksDB holds each position and the valid size, and a chunk's ID is its checksum.
A deletion is one `unlink`, which needs no free space.

## Costs

- A commit with a large chunk syncs twice in a row, the file and then the log. The files of several runs are written back together first.
- A damaged block of a table file now loses the positions of some dozens of chunks, not one chunk. The peers supply them, so only replicas use the files; the single node of a local data directory does not.
- Chunks under 4 KiB, summaries and program files stay in the tree, with its amplification.

The store's version rises only with its first file. Raising it at the first commit would have broken a promise of the upgrade: that the earlier release can still resume its runs in a local data directory.

## The scan at each start

Each start read one key per chunk, 9.6 s per 36M, to recompute each run's count and digest. That check was added together with the write numbers, for the gaps that earlier releases had left.
The numbers detect every new gap at once. So a start now checks the latest runs up to 250,000 chunks, which is every run of a small store, and the scrub checks the other totals first, 10 s later.
A start still reads each block reference, and the size of each run's file.
