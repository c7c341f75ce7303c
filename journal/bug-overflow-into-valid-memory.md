# Overflows that end in valid memory pass (K7, open)

- **Found by:** a stated limit, which the independent tester of the verdicts confirmed.
- **Symptom:** "Complete, no bugs" for the first column of the table.
- **Why no check of an access can find them:** each makes the same access as a valid program.

| Overflow | Valid program |
|---|---|
| `cursor = record.key; cursor[8] = 1`, with a stored `cursor` | `cursor = (char*)&record` |
| `trailer = malloc(sizeof *trailer); trailer->flags[4] = 1`, for a last member `char flags[4]` | `malloc(offsetof(struct Trailer, flags) + 8)`, the idiom for a longer last member |
| `first[128] = 1`, which is in the next block | `second[0] = 1` |

For the first two pairs, GCC -O1 emits identical assembly. The second pair also has equal types and values, so no tool can separate it without rejecting the idiom.
The others differ only in the origin of the pointer. Bounds in a pointer's bits would break uninstrumented libraries and programs that tag pointers; bounds in a side table
become stale whenever such a library copies a pointer. Neither was built. A wider red zone only moves the third case.

**Tests:** the expected failures `test_overflow_into_valid_memory` in tests/semantics/test_array_indexes.py, and `unchecked_overflows.c` with `-DOVERFLOW=2`.
