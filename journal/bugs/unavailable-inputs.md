# A test passed without its data

**Found by** independent testing of the clients, and by the list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| `glob("*.scenario")` found nothing, and the run was complete | A listing omitted undeclared files | It shows their names, as Linux does, and opening one is blocked. A listing of a system directory, such as `..`, is blocked |
| `lstat`, `realpath` and `O_NOFOLLOW` found an undeclared file absent | They counted as the start of a removal | They are blocked. Only an unlisted directory stays absent for `lstat`, which a recursive removal needs |
| `heddle run -- ./test < data` read nothing | The standard input is always empty | The manifest notes a redirected input, and reading it is blocked |
| `../notify/a` gave `ENOENT` | Its name looks like `/notexisting`, which tests of error handling use | The manifest lists the entries of that form in the directories above the inputs |
| `--baseline` reused "complete" after a missed file had appeared | The identity omits the undeclared names | A record has a 64-bit mask of the names that its schedule has looked for. Reuse needs that no changed name is in it |

**Cost.** For each absent name that a program looks for, 1 in 64 new files ends the reuse needlessly.

**Tests.** tests/execution/test_unavailable_inputs.py, and `test_baseline_is_not_reused_after_a_missed_file_appears`.
