# A spinning thread missed changes that are no operation

Independent testing of the verdicts found it: a loop that polled a mapped word after a `pwrite`, or a robust mutex after its owner's end, stayed disabled until a 30 s watchdog failed the root.

The spin detector heard only of operations that change their object. It now also hears of system calls that write or discard mapped bytes, of a thread's end, and of the timeout of a
writer that kept `tryrdlock` failing; the last came from reading. Tests: two cases in tests/regressions, and `test_spinning_thread_sees_a_change_without_an_operation`.
