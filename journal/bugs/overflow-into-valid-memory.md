# Overflows that end in valid memory pass (open)

- **Found by:** a stated limit, which independent testing of the verdicts confirmed.
- **Symptom:** "Complete, no bugs" for the first column of the table.
- **Why no check of an access can find them:** each makes the same access as a valid program.

| Overflow | Valid program |
|---|---|
| `cursor = record.key; cursor[8] = 1`, with a stored `cursor` | `cursor = (char*)&record` |
| `trailer = malloc(sizeof *trailer); trailer->flags[4] = 1`, for a last member `char flags[4]` | `malloc(offsetof(struct Trailer, flags) + 8)`, the idiom for a longer last member |
| `first[128] = 1`, which is in the next block | `second[0] = 1` |

For the first two pairs, GCC -O1 emits identical assembly. The second pair also has equal types and values, so no tool can separate it without rejecting the idiom.
The others differ only in the origin of the pointer. Bounds in a pointer's bits would break uninstrumented libraries and programs that tag pointers.
A wider red zone only moves the third case.

**A failed attempt.** A prototype pass for Clang 14 ran before the optimizer. At each store of a pointer, it recorded the slot, the value and the array's size in a side table.
It checked each access through a loaded pointer against that entry if the value still matched, and against the heap block that contains the pointer.
It found the first and the third overflow, but also reported these programs, which pass without it:

| Program | Reason |
|---|---|
| `end = record.key; strtol((char*)&record, &end, 10); end[8] = 1` | Uninstrumented code stores an equal address with other bounds. The program is valid. |
| `cursor = (char*)&record; cursor[8] = 1`, for a global `record` | Clang folds this address and `record.key` into one constant before any pass. The program is valid. |
| `container_of` on a stored pointer to a member array | The idiom leaves the array on purpose. |
| `first[offset] = 1`, where `offset` is the distance to a second block | This relative pointer is the third overflow. C leaves it undefined, but it works natively, and only its intent differs. |

So the check of members gives false bugs in valid programs. The check of blocks is right by the standard, but rejects relative pointers. It was not run on third-party code. Neither was kept.

**Tests:** the expected failures `test_overflow_into_valid_memory` in tests/semantics/test_array_indexes.py, and `unchecked_overflows.c` with `-DOVERFLOW=2`.
