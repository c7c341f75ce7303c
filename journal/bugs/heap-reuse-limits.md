# Stale pointers and uninitialized locks that the allocator hid

**Found by** independent testing of the core (the first row). The others were stated limits.

| Symptom | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A pointer to a block that was freed and reused before the first thread looked valid. | Reuse was suspended only after that creation. | The setup has its own offer. A quarantine by default would hide address comparisons that fail natively. | One more subtree if the setup reuses a block across a visible operation | `stale_pointer_from_setup.cpp` in tests/regressions |
| An ABA bug that needed a thread's fourth allocation of one size passed. | Another thread's block was offered three times. | It is offered 16 times. Without a limit, testing of this fix got 125,000 schedules instead of 7 for 500 temporaries in one thread. | Up to 13 more children | `fourth_reuse.c` in tests/regressions |
| After 4 MiB of moves, every `realloc` of the thread stayed in place. | The budget was per thread. | A block's first resize within a size class always moves it. | At most twice the copies | `tests/semantics/test_heap_blocks.py` |
| An uninitialized mutex beyond a block's first 512 bytes was valid. | The rest was zeros. | The pattern covers 16 KiB at each end, and so all of a block up to 32 KiB. | New blocks touch those pages. | the same |

What remains: [reuse within one step](reuse-within-one-step.md), [a 17th reuse](seventeenth-reuse.md), [repeated `realloc`](repeated-realloc.md), and
[the middle of a large block](uninitialized-middle-of-block.md).
