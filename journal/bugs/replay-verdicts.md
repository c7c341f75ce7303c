# A replay gave another verdict than the run

**Found by** the independent code review, and independent testing of the clients.

**How it showed.** `replay` exited with 0 or 1 for a blocked prefix. The HTML report drew a diverged replay as valid. A delayed store showed the newest value.
The command of a sampled bug had 463,725 bytes, and that of an exported page a relative path.

**Cause.** `capture_trace` rebuilt a part of the executors, and only the `replay` command compared it with the report. Nothing set `Operation::older_state`.

**Fix.** `capture_trace` takes its verdict from `create_executor`, and makes the comparison for all callers. That costs one more confirmed replay per trace.
A prefix of over 3,000 characters is named by its hash. Both kinds of page get absolute paths. Quoted arguments use `$'...'` only for control characters, so dash reads them.

**Test.** tests/debugging/test_replay_verdicts.py; `test_command_of_an_exported_page_works_in_another_directory`;
`test_timeline_of_a_diverged_replay_has_a_warning`.
