# An empty `allow_uninstrumented` pattern accepted all code

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** `heddle_add_test(m ALLOW_UNINSTRUMENTED $<$<CONFIG:Debug>:libtrace.so>)` wrote `allow_uninstrumented = [""]` in other configurations. A lost
update in an uninstrumented library was then "complete, no bugs".

**Cause.** A pattern matches any part of a name. The command line and the suppression files refuse an empty one, but the suite file did not.

**Fix.** The suite's reader drops empty patterns, as the false condition intends.

**Test.** `test_empty_pattern_accepts_no_code`.
