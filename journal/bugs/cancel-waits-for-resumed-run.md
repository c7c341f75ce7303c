# `cancel` waited for the generation of a simultaneous `resume`

**Found by** independent testing of the cluster's histories.

**Cause.** After its change, `cancel` waited for any seal. If a `resume` came before its next query, that was the seal of the new generation.

**Fix.** A run that explores after a confirmed cancellation has been resumed. `cancel` says so, and prints the live status.

**Test.** `RecoveryTest.ACancellationDoesNotWaitForTheGenerationOfALaterResume`.
