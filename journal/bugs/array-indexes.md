# Overflows of arrays that passed

**Found by** independent testing of the verdicts and of third-party code. The last row was a stated limit.

Each of these gave "complete, no bugs":

| Access | Cause | Fix |
|---|---|---|
| `std::exchange(slots[i], 1)`, or an accessor that returns `slots[i]` | The passes followed only loads, stores and the objects of member calls. | A reference argument or result is an access. |
| With Clang, an array before a last `bool` or `char[]` | Any last bytes were taken for padding. | The layout, and then the debug information, tell padding from a member. |
| With Clang 19, the first member of a global | Its address is the global itself, whose type differs. | The member is looked up by offset and size. |
| `*(array + i)`, `memcpy` or `strcpy` past a global, local or member array | Only subscripts were checked. | Ranges are traced back to the array within the function. |

An inline accessor leaves the check of its parameter to its callers, since `&ring[size]` is common. The first version did that for
accessors with several return statements too, and the new test showed a false bug in one that tests its index.

[overflow-into-valid-memory.md](overflow-into-valid-memory.md) has the overflows that still pass, and a failed attempt to find them.

**Cost.** More checks remain in optimized code; their time was not measured.

**Test.** `tests/semantics/test_array_indexes.py`.
