# Auditing a large incomplete program

**Problem.** The audit ran on one thread inside the verifier's serial queue. A cancelled program of 280M records took 51 s to seal, and one divergence
made `status` fail from 28M records on, because refreshes waited behind the audit.

| Option | For | Against | Built |
|---|---|---|---|
| Audit segments of the key space in parallel | The auditor stays the definition, with a key range added | Reads every record | yes |
| Keep each segment's result while its chunks are unchanged | Repeated audits of a diverged program, and the second seal of a run that ends incomplete, read little | With hundreds of workers, most segments change | yes |
| Audit in the background during every run | The seal would read only the frontier | Reads all records of runs that complete from summaries anyway | no |
| Count the largest pass from its summaries, and compare its ancestor digests while streaming the smaller passes | Reads about 1% of the records | Needs each chunk's digests kept, and a fallback at every ragged edge between passes | no |

**Result**, synthetic load on 32 cores, one run: 1,003,912,512 records were sealed in 15.9 s, where the single thread extrapolates to 145 s. `status` took at most 0.39 s while running and
0.19 s while stopping. The gain of spreading the reads over the three storage nodes was not measured by itself.

**What stands in the way.** The time is proportional to the records per coordinator core. On three shared cores that also ran the storage nodes, 80M records took 32 s.
A two-core coordinator with 20 billion records in incomplete programs would need the last option.

**A background audit is of older chunks.** Live counts must never fall without a new divergence, so the newer chunks cannot simply be added to it: some lie in the diverged subtrees.
`CountCorrection` keeps a checkpoint and the pieces since then, and reads again only those that meet such a subtree. A seeded test compares this with the recursion over the records.

## Catch-up

An empty node copied at 29 MiB/s: one batch of one run at a time, each fetched, checked record by record, and synced. It now takes the peer's summaries, checks hashes only, and overlaps 32 runs and
eight batches. The billion records above were copied in 31 s, 326 MiB/s. The two changes were not measured apart.

After all nodes restarted during a night, `status` failed for 50 s. In a simulation of that, the copies from the last peer shared the run's write queue with the draining spools,
were refused as overload, and each refusal ended the round, so no node caught up. They now bypass that limit. The night itself was not repeated.

A node still writes each byte 4 to 5 times. Blob files would end that, but RocksDB collects them by age, which does not free a deleted run among retained ones, and the salvage reads only table files.
A column family whose chunk keys ascend across runs would make compactions trivial moves. Neither was built.

## A slow coordinator

The delay of its periodic read from etcd covers the lag of both the event loop and the network. With the leader stopped for 1.6 s in every 1.64 s, a short run beside 40 synthetic workers
waited 3.2 s, against 2.6 s with a healthy leader and 3.1 s with a dead one; before, 11.8 s against 1.8 s.

With the [changes for restarts](cluster-outages.md#why-status-failed-after-a-restart), on four CPUs, the same waits were 1.8 s, 1.0 s and 1.3 s.
