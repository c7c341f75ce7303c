# A read tore only at its first page boundary (K18)

- **Found by:** the review of the manual's limits.
- **Symptom:** A reader of a four-page write saw none, one or all of the pages, never two or three.
- **Cause:** The deviation had one index.
- **Fix:** It has one for each of the first 255 boundaries.
- **Cost:** One child per boundary, at the first eligible read of each thread and call stack.
- **Tests:** `test_read_tears_at_each_page_boundary`.

## What remains

The 1,448 bytes of a short transfer are a rule of the semantics. The limit of 256 KiB of saved bytes was not changed.
