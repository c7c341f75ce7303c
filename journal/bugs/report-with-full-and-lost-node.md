# `status` and `report` of a running run fail with one node down and another full

**Found by** a simulated test of [full disks](full-disks.md).

**Cause.** A chunk is on the one healthy node, and cannot be written back to the full one.

**Open.** No answer is right in both possible states, which look the same to the reader. If the lost node has the chunk, it was acknowledged, and omitting it breaks P1 and lets
the count fall. If not, it is on one disk, and counting it breaks invariant 2. Write-backs into the reserve would only delay the failure: the run keeps adding chunks, and would
use up the space that `cancel` and `delete` need. The command ends with exit code 4.

**Test.** `FullDiskTest.ARunningRunHasAReportWithOneNodeFullAndOneDown`, an expected failure.
