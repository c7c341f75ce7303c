# The refusal of Catch2's `-o` and `-v` named a wrong cause

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** With Catch2 3.16, `--catch2` and `-o FILE` or `-v high`, submission said only that the binary "lists no enabled test case".

**Cause.** In version 3, both options also apply to the listing, which then has no names.

**Fix.** The message names them. The command is still refused, with exit code 2.

**Test.** `test_refusal_names_the_catch2_options_that_prevent_a_listing`, with a model of version 3's command line.
