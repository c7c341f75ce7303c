# inotify was refused by its number

**Found by** independent testing of the upstream tests, in 20 tests of libuv.

**How it showed.** The blocked schedule's cause was "system call 294", although the manual promises the feature's name.

**Cause.** The table of refused calls had no entry for it.

**Fix.** It has both calls that create an instance. The test of a call without a name now uses `fanotify_init`.

**Test.** `tests/programs/refused/file_notifications.c`.
