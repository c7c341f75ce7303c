# A long log hid races

**Found by** independent testing of the fixes of the models.

**How it showed.** A race passed if one of its threads had written a long log to a stream.

**Cause.** A second user of the stream acquired the first one's present clock.

**Fix.** Only streams with callbacks release in calls without steps, each at its own time.

**Test.** `long_log_hides_race.c` in tests/regressions.
