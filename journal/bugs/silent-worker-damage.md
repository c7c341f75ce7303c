# A worker stored wrong records until it noticed silent damage

**Found by** the author of damaged-worker-files.md, by reading. Independent testing of the cluster then showed the shared segments.

**Symptom.** After damage that changed no inode and caused no new bug, chunks were sent until the next periodic comparison. A slot with intact
files could also import segments of a slot with a damaged copy, and never notice.

**Cause.** Contents were compared for only 1% of the time, and each executor verified only its own copies.

**Fix.** Every file is read before every chunk. Executors hard-link equal files through a pool in the shared cache directory, and their shared cache
is named after the inodes. Whoever can import a segment thus verifies the files that produced it, also after the producer has ended.

Sealed memory files would remove the disk from the problem, but need a descriptor per file in a test process that has 1,024, and keep all inputs in memory.

**Cost.** One XXH3 pass over the program's files per chunk, which matters for inputs of hundreds of MiB. Workers share no segments if
`shared_cache_directory` is on another file system than their data. A disk that returns wrong bytes once and right ones later, with the page evicted in between, is still not detected.
One damaged file now ends the current ranges of all workers that share it. In the independent test's script, the only other worker is paused, so the retry waits for it and
the run is incomplete at its deadline, without a wrong record.

**Tests.** `FileVerifierTest`, and tests/cluster/test_worker_files.py.
