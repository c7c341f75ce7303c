# An exception whose text differed only after 200 characters was `known`

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** A higher bound reached a second text of one `throw`. The report did not list it, and the bug stayed `known`.

**Cause.** A location has 200 characters of the text, and findings with one location keep only their example's signature.

**Fix.** The location of a longer text ends with its hash. The bug's ID is unchanged.

Testing it found that a schedule-dependent text then gave a message of 99,519 bytes, so a message lists at most 20 further texts.

The runtime also kept only 1,024 bytes of one write, up to the first empty line. It now keeps 16 KiB across writes, and a hash of the rest without its digits.

**Test.** `test_exception_texts.py`, `test_exception_texts_with_a_long_common_start_differ` and `test_message_lists_at_most_20_further_texts`.
