# The report of an earlier release advised commands that are refused

**Found by** testing of the storage fixes.

**How it showed.** The report of a stored run printed `heddle resume` and `heddle replay` commands, which exit with 2.

**Cause.** The notes ignored the run's rules version.

**Fix.** The report prints the `export` command, and names the release that can run the program.

**Test.** `test_report_of_other_rules_advises_only_commands_that_work`.
