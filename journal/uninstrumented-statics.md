# Local statics of uninstrumented code

Prebuilt Snappy was blocked at `root` when two threads called it. Its plain load of a local static's guard acquires nothing
that the monitor can see, so the load conflicted with the initialization.

| Option | Assessment |
|---|---|
| A monitored read of a released guard acquires it | Clocks change only between segments, and the read is inside one. Not built. |
| Keep the guard's first byte 0, so that each user calls `__cxa_guard_acquire` | Chosen. The call orders its thread after the initializer, and adds no step. |

Two threads that compress and decompress with Debian's library now complete with 25 schedules at bound 2.

A static that both instrumented and uninstrumented code use can still block. A race on only the first byte of a once flag is not reported while that byte stays 0.
