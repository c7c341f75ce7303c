# `status` failed with very many bugs, and its count fell with many divergences

**Found by** the author of oversized-results.md, by reading.

| Symptom | Cause | Fix |
|---|---|---|
| With about 250,000 distinct bugs, `status` and the progress of `run` failed | The live result exceeded the 64 MiB of a message | The coordinator sends at most 16 MiB and marks an omission. `status` then builds the result from storage itself |
| With over 100 divergences, the count fell without a new one | Between audits, only the subtrees of the 100 listed divergences were excluded | The audit yields all diverged prefixes |

**Cost.** Beyond 16 MiB, `status` reads all summaries, and the progress display shows only a part of the bugs. An audit keeps one prefix per divergence in memory.

**Tests.** `SizeLimitTest.TheStatusHasEveryBugIfTheyExceedOneResponse` and `VerifierTest.LiveCountOmitsTheSubtreesOfUnlistedDivergences`.
