# Ctrl-C during an outage did not say that the run continues

**Found by** independent testing of the cluster's histories.

**Symptom.** `run` printed "stopping the run" and "the cluster is unavailable", and exited with 4. The run went on after the outage.

**Cause.** Only a failure of the change itself had an explanation, not one of the query before it.

**Fix.** Each failed cancellation after an interrupt names the run and the command that stops it.

**Test.** `test_interrupt_during_an_outage_names_the_running_run`.
