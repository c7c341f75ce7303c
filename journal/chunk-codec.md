# The chunk codec

## Problem

A record may take 24 bytes, of which the fingerprint takes 8. A 40-thread record has about 72 spans
of switch points, 3.4 KB in memory. With memoized schedules costing tens of microseconds, the worker,
three storage nodes and the verifier together had a budget of 1 to 2 us per record.

## Options

Only the last was built. The others were rejected on paper, so they have no measurements.

| Option | Assessment |
|---|---|
| Share the tails of span lists between siblings | The first plan, and a wrong guess. A preemption to thread `t` removes `t` from every later set and shifts every later step, up to the point where `t` would have run. Only the rest is a shared tail. |
| Derive prefixes from the walk instead of storing them | A chunk would be contiguous by construction, and no independent check of the worker would remain. |
| Protobuf messages | The bytes are not canonical, so records could not be compared or hashed without decoding. |
| Encode each span against the previous span, in columns, then zstd | Steps become lengths and sets become one or two toggled threads, so siblings differ in a few bytes. |

The span encoding never produces a zero byte, so a terminator replaces a column of lengths, and a
reader skips a leaf's switch points with `memchr`.

## Results

`codec_benchmark` on one shared core of an AMD EPYC, synthetic trees, per record:

| Threads | Spans | Records per chunk | Bytes | Encode ns | Summarize ns | List ns |
|---|---|---|---|---|---|---|
| 4 | 2 | 300 | 10.3 | 325 | 233 | 270 |
| 4 | 2 | 10,000 | 9.2 | 198 | 157 | 225 |
| 16 | 27 | 300 | 12.3 | 731 | 216 | 233 |
| 16 | 27 | 10,000 | 11.0 | 542 | 138 | 190 |
| 40 | 72 | 300 | 13.8 | 1,216 | 261 | 246 |
| 40 | 72 | 10,000 | 11.3 | 784 | 121 | 149 |

The fingerprint is 58 to 87% of a record, so better compression could gain at most 42%. One encoding
and three summaries cost 0.7 to 2.0 us. Both budgets were met, and tuning stopped there.

## Sizes and speed in earlier releases

| Records | Bytes per record and replica | Method |
|---|---|---|
| The programs of `examples/bench.toml` and `bench/holdout/holdout.toml` | 8.6 to 18.1 | the column `bytes` of `bench/benchmark.py` |
| The 12 programs `*_1` of `examples/nightly.toml` | 8.4 to 13.7 | the column `bytes` of a 40 s sample of `bench/benchmark.py`, release 27a20d6 |
| Synthetic, 40 threads, about 10,000 per chunk | 12.2 | size of the data directory, `bench/synthetic_load.py` |
| Synthetic, 37 threads, 613 per chunk as in a night | 14.7 | the same |
| Synthetic, 16 threads, 65 per chunk | 26.8 | the same, with `--rate 50000 --workers 150 --threads 16 --chunk-interval-ms 20 --phase-seconds 5 --deadline 40s` |

The target `codec_benchmark` measures the CPU time per record on synthetic trees. On an AMD EPYC
core, with 10,000 and with 300 records per chunk:

| Threads | Spans per record | Encode | Check and summarize | Audit and list |
|---|---|---|---|---|
| 4 | 2 | 120, 219 ns | 110, 200 ns | 153, 239 ns |
| 16 | 27 | 424, 447 ns | 110, 136 ns | 156, 160 ns |
| 40 | 72 | 723, 844 ns | 108, 160 ns | 143, 170 ns |

`scripts/fuzz.sh` ran the chunk, record and prefix decoders. In
10 minutes each, sharing two cores, they processed 10,494,469, 7,238,396 and 15,023,700
inputs with no finding.
