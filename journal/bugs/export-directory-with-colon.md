# The command of `export` ignored a directory with a colon

**Found by** independent testing of the clients.

**How it showed.** After `export RUN export-12:30`, the printed command explored today's library, and passed a stored bug.

**Cause.** The loader split the absolute `LD_LIBRARY_PATH` at the colon.

**Fix.** The path is relative to the command's directory.

**Test.** `run_exported_command` in tests/cli/test_export.py uses such a name.
