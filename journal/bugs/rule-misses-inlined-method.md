# A suppression missed an inlined method

**Found by** independent testing of the clients.

**How it showed.** `race:Seqlock::read_value` had no effect under GCC at `-O2` if the class was in an unnamed namespace.

**Cause.** Such a frame has no linkage name, so its function was only `read_value`.

**Fix.** A rule also matches the qualified name of the debug information.

**Test.** `test_rule_matches_an_inlined_method_without_a_linkage_name`.
