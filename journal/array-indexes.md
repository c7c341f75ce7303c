# Checking array indexes

## Problem

Red zones cover only the ends of heap blocks. A ring buffer whose index a preemption moved past a static array, or past
an array member, was "complete, no bugs".

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Red zones around globals and locals | They miss an array member, and a frame's zones must be removed on exceptions and `longjmp`. |
| The compilers' `-fsanitize=bounds` | It checks the subscript and not the access, so it must allow index N for a reference, as in `std::array`. That is the usual overflow. |
| A check after optimization | The optimizer turns valid pointer arithmetic into indexes, so it would give false bugs. |
| A pass before optimization that follows each access back to its subscripts | Chosen. The optimizer can remove the checks that cannot fail. |

The finding is a request that does not end the schedule, so the tree is the same with `race_check` off.
