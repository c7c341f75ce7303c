# A seed behind 16 MiB of static data gave a false "complete"

**Found by** independent testing of the clients' fixes, as a remainder of the seed on main's stack.

**How it showed.** A nondeterministic test stored its seed behind a 17 MiB table. `auto` reported "complete", and `replay` a divergence.

**Cause.** The comparison of the snapshot with a fresh process read only 16 MiB of each region, since reading a large sparse table costs more than a schedule.

**Fix.** It reads the rest too, but only the pages that `mincore` reports as resident. A zero page does not enter the hash, so a page that only one process has touched changes nothing.
If swapping or the page cache makes the processes differ, all schedules are replayed, which gives the same records.

**Cost.** One pass over the resident memory beyond 16 MiB when an executor starts.

**Open.** `mincore` stops at an unmapped page. The first form of the fix then read all of that 16 MiB batch, at one signal per unmapped page, and the independent test's
program with a hole of 8,000 MiB took 27 s instead of 0.2 s. So the rest of such a batch is omitted again.

**Test.** The case of `test_seed_of_main_is_a_divergence` with a table of 512 MiB. The case behind a hole is an expected failure.
