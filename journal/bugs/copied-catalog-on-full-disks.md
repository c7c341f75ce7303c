# After two disk replacements, full disks made all runs unreadable

**Found by** independent testing of the cluster's histories.

**Symptom.** Two storage disks had been replaced in turn. Later no disk had a free byte, and the coordinators restarted.
`list` and `report` exited with 4 until space was added. Nothing was lost.

**Cause.** A recovered node has its catalog records as copies, which do not count as accepted. The running coordinators knew those records
as committed, but a new one had to write them again before its first read.

**Fix.** The leader writes a record again, with the same value, as soon as no majority has it from its writer.
Counting the copies would be unsafe: a writer of a higher epoch may have read the nodes before the copies arrived.

**Cost.** One rewrite of the catalog after every second replacement, with three nodes. It needs the space for that at the time of the replacement.

**Test.** `RecoveryTest.NewCoordinatorsReadReplacedDisksWithoutAnyFreeSpace`.
