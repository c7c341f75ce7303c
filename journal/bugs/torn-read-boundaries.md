# A read tore only at its first page boundary

- **Found by:** the review of the manual's limits.
- **Symptom:** A reader of a four-page write saw none, one or all of the pages, never two or three.
- **Cause:** The deviation had one index.
- **Fix:** It has one for each of the first 255 boundaries.
- **Cost:** One child per boundary, at the first eligible read of each thread and call stack.
- **Tests:** `test_read_tears_at_each_page_boundary`.

## What remains

The 1,448 bytes of a short transfer are a rule of the semantics.

A read does not tear against a write once its thread has overwritten 256 KiB more; `test_read_tears_behind_many_later_writes` is the expected failure. A limit of 1 GiB was
built, and reverted for its cost. A schedule then keeps every byte that it overwrites, so a stress test that rewrites one page needs up to 1 GiB per thread. A schedule that
overwrites 200 MiB took 0.9 s instead of 0.3 s, in one run each.
