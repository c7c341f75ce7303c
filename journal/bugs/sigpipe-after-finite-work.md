# `SIGPIPE` after finite work was a false bug

- **Found by:** independent testing of the core; a regression of df96f13.
- **Symptom:** A server's idle timeout ended during 20,000 locked inserts of its client, whose write then crashed the root.
- **Cause:** The control in which threads work on was omitted for that signal.
- **Fix:** It runs, and counts if it passes. If it shows nothing, the signal stays a bug.
- **Tests:** `test_sigpipe_after_finite_work_is_blocked`.
