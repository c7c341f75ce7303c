# An exception whose text differed only after 200 characters was `known`

**Found by** the independent tester of the clients and the operator's tools.

**How it showed.** A higher bound reached a second text of one `throw`. The report did not list it, and the bug stayed `known`.

**Cause.** A location has 200 characters of the text, and findings with one location keep only their example's signature.

**Fix.** The location of a longer text ends with its hash. The bug's ID is unchanged.

Its tester found that a schedule-dependent text then gave a message of 99,519 bytes, so a message lists at most 20 further texts.

**Open.** The runtime reads 1,024 bytes of a failure's text, so a later difference is still unnoticed. No fix was tried: it was found last.

**Test.** `test_exception_texts_with_a_long_common_start_differ`, whose longer case is an expected failure, and `test_message_lists_at_most_20_further_texts`.
