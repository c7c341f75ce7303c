# What a recount of real projects found

The mechanisms of [upstream-rules.md](upstream-rules.md) had been checked on samples only. The roots of all 2,104 cases of the ten projects, and of 901 of four new ones, showed these causes.
docs/users/upstream-tests.md has the resulting table.

| Cause | Cases | Decision |
|---|---|---|
| Stress tests beyond the long limit | Up to 74 | [Batches](atomic-batches.md) |
| `getifaddrs` uses netlink | 54 of libzmq's 99 | It is replaced, and lists `lo`. A model of netlink would serve nothing else. |
| `fstcw` is two instructions under one hook | 11 of oneTBB's 12 binaries | The decoder joins them. |
| `dlopen` of optional libraries | The same 11 | Absent, like a path under `/sys`: named in the report, and a failing root is blocked. An input file is still refused. |
| `cmake -E env` | 11 of mimalloc's 15 | It becomes `env`. |
| Host names that DNS cannot know | 6 | They fail. Any other name still blocks, since a real machine might resolve it. |
| `/etc/services`, the CPU directories, `/dev/vsock` | 7 | Supplied, or absent. |

## False bugs

**Abseil's `Mutex.MuTime` and `MutexReaderWakeupBug`.** The first guess was that time slices take its bounded spins for polling. The trace showed otherwise: each of ten threads calibrates its spin with about 14 readings.
Readings double after 8 steps that only read the clock, and that count was common to all threads, so the calibrations took a second. It is now per thread.

**nng's `pubdrop`** divides by the milliseconds of a million iterations, which were 0. Charging every access some time would make each reading depend on the exact work before it, and lose reuse.
So only a reading that follows 500,000 accesses since another in the same step takes 1 ms. Work with visible operations in it, or less of it, still takes no time.

Both kinds came from code that measures the machine. More of that kind is likely.

## Cost of one switch

The 83 cases of the second run were estimated at 10,000 CPU seconds, and took 6,900.
Under a deadline of 15 minutes, the first run left cases with estimates of 1 to 14 s uncovered. That order was not investigated.

In two of nng's HTTP client cases, the memoizer ended six times with exit code 125, and replay took over. It did not recur in one attempt.
