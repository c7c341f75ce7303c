# Catch2's options gave a false bug or hid a skip

**Found by** independent testing of the clients. The last part was found by reading.

**How it showed.** With a comma in the filter, `--warn NoTests` failed correct cases. Catch2 3's `SKIP` was a pass under `-r compact` or
with colours. A program's own argument `host1,host2` was split.

**Cause.** Each alternative of the filter gets the case's name, so the others match nothing. A skip was recognized by the default reporter's
text. Each argument with a comma counted as a filter.

**Fix.** The warnings about filters are removed, since the submission verifies each selection. A case is also skipped if its root passes
with `--allow-running-no-tests` and fails without, which costs one more execution per case. Arguments are split only if the name alone does
not select the case.

**Test.** `test_catch2_filter_with_a_comma_causes_no_warning`; `test_catch2_version_3_with_a_silent_reporter_and_an_own_argument`, which
uses a stand-in because Debian 12 lacks that version.
