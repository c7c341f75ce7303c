# Faults that the testers of the fixes found

The tests are in tests/regressions unless the row names another. All but the two marked ones were regressions.

| Found by the tester of | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| the scheduler's fixes | A race with a sweep was a timing assumption, for a lease of 10 ms | Control run 4 gave the stalled thread the whole stall as a lead | The lead omits `max_stall` | sweep_with_short_ttl.c |
| | A late reading after a stall of 1 ms was a timing assumption | The two together passed `max_stall` | The delay only fills the rest | short_stall_then_late.c |
| | `SIGPIPE` at the end of a stress test blocked the root | No control could judge the work | Only a stall excuses that signal | sigpipe_at_shutdown.c |
| | A cancellation just before `open` or `write` was ignored (no regression) | It was tested before the call's switch point | It is tested after it | cancel_after_handshake.c |
| the memory checks | A false use after scope with GCC -O2 | Unrolling removed the only mention of an iteration | A variable whose address is stored gets explicit starts | repeated_address_store.c |
| | `unlink` of a listed undeclared file failed | Removal treated it as absent | It succeeds | `test_listed_undeclared_file_can_be_removed` |
| | No red zone before `exit` (no regression) | Arrays were found by their clobbers | The declarations count too | overflow_before_exit.c |
| | A false overflow of an array named `rel` | Its section was a shared one | The section gets a suffix | array_named_rel.c |
| | A false overflow after `longjmp` from a frame above 32 KiB | Only that much was unmarked | The whole table is | stale_red_zone.c |
| the storage fixes | A waiting `run` never ended after `cluster rotate` | A failed handshake counted as an outage, which has no limit | An unverifiable certificate ends the wait | `test_rotation_ends_a_waiting_command` |
