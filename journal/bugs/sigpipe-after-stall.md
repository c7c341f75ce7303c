# `SIGPIPE` after a long stall was always a bug

- **Found by:** independent testing of the core.
- **Symptom:** A client that writes to a server with an idle timeout of 10 s had a `crash`, and an assertion whose first control ended with that signal.
- **Cause:** The rules did not list `SIGPIPE` as a check. That is a gap in them: the same test with the signal ignored fails its check of `write`, which is a timing assumption.
- **Fix:** A fatal `SIGPIPE` is a failed check, so the control schedules judge it. Without a long stall it stays a bug.
- **Cost:** None.
- **Tests:** `idle_timeout_sigpipe.c` in tests/regressions.
