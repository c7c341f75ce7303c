# The dashboard drew no timeline for a long prefix

**Found by** independent testing of the clients.

**How it showed.** The card of a sampled bug read "URI Too Long".

**Cause.** The page put the whole prefix into the URL.

**Fix.** It sends the hash that the replay command has, and draws only the last 1,000 steps.
A card is also drawn anew if its output arrives later, which was only suspected and has no
test.

**Test.** `test_bug_with_a_long_prefix_has_a_timeline`.
