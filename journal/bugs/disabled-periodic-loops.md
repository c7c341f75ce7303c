# A disabled loop that writes never ran again

Independent testing of the core found two silent "complete" verdicts. A thread that toggles a flag between sleeps was never interleaved with a later reader. An idle poller's reads of a block
all seemed to happen before its free, because main had acquired the store of the last executed iteration.

Both loops repeat their state, so they were disabled, and only a change of their objects enabled them. Now a thread that arrives at a read of an object that such a loop writes gives the loop one more iteration.
The loop keeps its history, and a spinning reader does not count, so two such loops do not enable each other without end. Programs with such loops get more schedules.

The tests are `periodic_toggle_is_frozen.c` and `idle_poller_is_frozen.c` in tests/regressions.
