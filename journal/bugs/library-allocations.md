# Allocations and frees inside libstdc++ raced with nothing

**Found by** independent testing of the core.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A write to a block of `new (std::nothrow)` that was published without order passed. | That operator calls the one that throws, and two library frames marked the block as the library's. | Its frame does not count. | `tests/semantics/test_heap_blocks.py` |
| A `pmr` arena was destroyed under a writer. | No free by a system library was checked, since hidden reference counts order some. | Such a free races with the program's own writes. It only reads the blocks with hidden counts, such as the text of an exception. | `arena_freed_under_writer.cpp` in tests/regressions |

An unordered read before a library's free is still found only in a schedule in which it follows the free.
