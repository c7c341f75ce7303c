# Large writes to a Unix stream socket were atomic

- **Found by:** independent testing of the verdicts.
- **Symptom:** Unlocked frames of 64 KiB never mixed.
- **Cause:** All packets of a write were appended in one step.
- **Fix:** Each further packet is a step. TCP keeps one step, since Linux holds the socket's lock until a send blocks.
- **Cost:** A switch point per 36 KB.
- **Tests:** `concurrent_socket_frames.c` in tests/regressions.
