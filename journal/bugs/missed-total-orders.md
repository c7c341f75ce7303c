# Three results that mix `seq_cst` with weaker orders were missed

- **Found by:** the axiomatic model of the litmus tests.
- **Symptom:** `x=1 FENCE y=1 / y Z=1 X`, `x=1 FENCE y=1 / z=1 Z FENCE y x` and `X=1 y=1 / y X / y X` never read the old `x` behind the flag.
- **Cause:** Three bounds on a thread's position in the total order were stricter than C++20: a write followed every earlier fence, a deferred fence
  fixed its own thread's position, and any stale read fixed those of all other threads.
- **Fix:** A write follows only the fences before an earlier access of its object. A deferred fence moves with its thread. A stale read that moves only loads
  fixes only the threads that have seen a skipped store.
- **Cost:** More stale reads in such programs.
- **Tests:** `test_other_total_orders_are_explored`, which also has neighbours whose weak result C++20 forbids.

## What remains

One position per thread cannot tell which fence happens before which access, nor where another thread's moved write now lies. So
`x=1 FENCE y=1 / y z Z=1 X` and `X=1 y=1 / y Z=1 X / y Z=2 X` are still missed after this attempt, and are expected failures. An exact check needs a
search for cycles at each load, which was not built.
