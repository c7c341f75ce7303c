# A run never ended once storage refused one of its chunks

**Found by** independent testing of the cluster's core, and by the code review.

**Symptom.** With 1,100 races and 16 KiB of output, a run stayed at 0 schedules, and its workers were `faulty` for other runs too.

**Cause.** The summary copied a schedule's output into each bug group, and storage refuses a summary above 16 MiB. The worker dropped
the chunk, so the range was granted again. The same loop followed any permanent refusal, and any error of the encoder.

| Limit | Fix |
|---|---|
| Summary | `Tally` keeps each example's output once, in memory and on disk (a new field of `stored.Tally`; old summaries are converted when read) |
| Chunk and summary | `ChunkBuilder` checks both before each record, not once per batch of 512. A record that fits no chunk is blocked with the cause |
| Any other refusal, or an exception in a slice | The worker stores a blocked root for the range, and reports no fault |
| Sealed result, 1 GiB | Outputs are cut to 64 MiB per program and 256 MiB per run |
| A run's description, checked again by `resume` with the seal added | It is checked only at the submission |

**Cost.** Reports with more output than that lose the beginnings of the longest outputs.

The bugs' other fields are not limited; see result-above-artifact-limit.md.
For `status`, see large-live-results.md.

**Tests.** tests/cli/test_large_results.py and tests/unit/coordinator/size_limit_test.cpp.
