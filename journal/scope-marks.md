# Use after the end of a scope

## Problem

The detector knew a variable's end only from the return of its frame. A pointer into a block, an inlined
function or a temporary passed, so a program that failed at `-O0` was "complete" at `-O2`.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A request to the host at each end | It ends the segment, in loops too. |
| Report the end as a write | It finds only unordered uses. It also makes a false race of the usual "post, then destroy". |
| The lexical blocks of DWARF | Free, but temporaries have no entry, and merged code belongs to only one of its blocks. |
| A shadow byte per 8 bytes, as in AddressSanitizer | The cost grows with the variable. An exception or `longjmp` leaves stale marks under a later frame. |
| Flags in the frame | They change the stack hash of the spin detector, and the host must search for them. |
| A table indexed by frame address and variable number | Chosen. |

A mark is a call with at most six stores and no load of the table, so it adds no input to a memoized segment. Nothing
is cleared on return. The host believes an entry only if the frame at that address belongs to the function that wrote it,
and reads the table only for a thread whose stack another thread has accessed.

A variable gets marks only if its address escapes and a call or atomic operation can follow its end in the same function.

## Details that decide between right and false reports

- GCC has no statement for the start of a scope. The first mention of the variable is not enough: the optimizer computes
  `(long)&variable` once, before the loop. So uses of values derived from the address start the scope too.
- Two variables that share a stack slot would make a stale entry cover a live one. Marked variables get their own slots.
- Clang emits no lifetime markers at `-O0` unless it gets AddressSanitizer's option for scopes.
- `longjmp` can enter a scope without passing its start, so each return of `setjmp` starts all scopes of its function.
- Reports keep 48 frames. A deeper stack that another thread has accessed is unwound again, into a table of up to 1,024 frames.

## What is not found

The owner's own accesses are known only as a set per segment, in which a scope may start and end many times. Heap marks at each
scope would order them, but cost two helper calls and erase the history that the check of other threads needs.
A coroutine's stack has no owner by address, and predicted schedules keep only the accesses to thread areas.
Both are expected failures in `test_variable_lifetimes.py`.
