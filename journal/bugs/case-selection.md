# Other test cases ran than the user named

**Found by** independent testing of the clients.

**How it showed.** A doctest range ran cases 1 and 2 under the names of 3 and 4. Enabled `DISABLED_` cases of GoogleTest were dropped, and `--program '*Queue*'`
omitted `unit/Queue.Push`. Each gave exit code 0 beside a failing case.

**Cause.** Heddle guessed what a framework would do: it numbered doctest's listing from 1, and looked for one spelling of GoogleTest's flag. It discarded
an entry unless the pattern had a slash after a match of its name.

**Fix.** Heddle asks the binary. doctest's offset comes from its own count of matching cases, and each case's selection is listed again and compared. One
execution shows whether disabled cases run. Without GoogleTest's default printer, the listing must now equal the selection; before, it only had to contain the
case. An entry with cases is loaded if any leading part of the pattern matches `ENTRY/`. The cost is one more listing per doctest case at submission.

**Test.** tests/execution/test_test_cases.py.

**Regressions.** Testing of this fix found that it removed a program's own `-l=spin`, and that a GoogleTest listener without `[ RUN ]` lines made
cases skipped. Only a numeric `--first` or `--last` that doctest really parses is removed now, and a skip needs GoogleTest's message.
