# One throw was many bugs

**Found by** testing of the clients' fixes.

**How it showed.** A GoogleTest case that threw "interleaved record: aabbba" had 8 bugs, one per order.

**Cause.** A framework prints an exception after the stack is unwound, so the text was the only location.

**Fix.** In a binary with a framework, `__cxa_allocate_exception` lets the host record the stack. When the handler that has printed the
first failure ends, its exception selects that stack, also after `rethrow_exception` in another thread. The location is the line and two
callers, as for `abort`. The ID also has the example's text, so another text is not `known`. Each throw now ends a segment. The text remains
the location after about 30,000 exceptions of one thread, after an expected failure of doctest, or if a later exception has taken the slot
in the host's table.

**Test.** `test_throw_site_is_the_location`; `test_google_test_exceptions_are_grouped_by_their_throw_sites`.

**Partly undone.** Testing of this fix showed that a new error text at a known `throw` vanished from the report. That is worse than several bugs for
one cause, so the text is part of the location again.

**Second fix.** No single schedule shows whether a text varies with the order or names another error, so the records keep the text. The verifier merges
the groups of one throw site when it builds a result. The merged bug lists every further text with a prefix, and keeps every signature. It is `known` only if
the baseline has all of its texts, and absent only if all are gone. The cost is that a new order of the same error makes the bug `new`.
The tests are `test_schedule_dependent_exception_text_is_one_bug` and `test_further_exception_text_makes_a_bug_new`.
