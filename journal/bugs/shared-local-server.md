# The end of one local command disturbed others

**Found by** independent testing of the clients.

**Symptom.** A finished `run` cancelled a later `resume`. A CTest timeout killed the shared server. With SIGCHLD ignored, `run` exited with 4.

**Cause.** A session's end cancelled its run in any generation. The server was a child of its first command, and inherited its signal dispositions.

**Fix.** A session cancels only the generation that it attached to. The server forks twice, and `heddle` resets SIGCHLD.

**Cost.** `time heddle run` no longer includes the server's CPU time. `test_eviction_keeps_records_and_memory_limit` now adopts the server to read its peak memory, with the same limits.

**Test.** `test_shared_server.py`.
