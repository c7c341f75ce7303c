# A granted iteration ended at its first lock or store

Testing of [change-inside-idle-iteration.md](change-inside-idle-iteration.md) found that a check-then-act bug still passed if the monitor yields and takes a lock before its check.

The spin detector recognizes a lock or store only at its third visit. At the second, the thread seemed to have left its loop and lost its grant, and its next load disabled it.
A grant now lasts while the loop's history is intact. The test is `idle_monitor_with_lock.c` in tests/regressions.
