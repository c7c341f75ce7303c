# The command of `export` tested another program, or was refused

**Found by** independent testing of the clients.

**How it showed.** The command loaded today's library in place of the stored one, and passed a stored bug. With accepted uninstrumented code, it exited with 2.

**Cause.** `LD_LIBRARY_PATH` overrides neither `DT_RPATH` nor a `DT_NEEDED` with a directory. The command had no `--allow-uninstrumented`.

**Fix.** `export` rewrites those entries as a worker does. It derives the patterns from the stored descriptions of the accepted code, which also works for
the runs of earlier releases. If a description cuts a list of over five functions and no pattern is stored, the command accepts that whole binary.

**Test.** tests/cli/test_export.py.
