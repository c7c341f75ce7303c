# A damaged table file or a removed data directory hung local commands

**Found by** independent testing of the operator's tools, and independent testing of the clients.

**Symptom.** `run` and then `list` never returned. The cause was only in the log.

**Cause.** The coordinator retried the seal without end. After a removal, the node reopened a new, empty store.

**Fix.** Damage is a permanent error of a single node. After two failed attempts, a waiting client gets the cause, and the run no longer keeps
the server alive. A server that loses its directory, cannot reopen its store or meets damage in a write sends the cause to its commands and exits.

**Test.** `test_damaged_table_ends_commands_and_is_salvaged`, `test_removed_directory_ends_the_run`.
