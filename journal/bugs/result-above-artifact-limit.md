# A run with a result above 1 GiB was never sealed

**Found by** the author of oversized-results.md, by calculation: about 3 million distinct bugs.

**Cause.** The size limit of a program's files applied to every artifact, and the leader repeated the refused seal forever. A Protobuf message also ends at 2 GiB.

**Fix.** An artifact may have 256 GiB, and a large result is a list of segments of about 16 MiB. Omitting bugs instead would have let `diff` call them fixed.

**Cost.** Version 3 of the result, which earlier releases cannot read. The leader and the client still hold several copies of the result in memory.

**Tests.** `LargeResultTest`. `SizeLimitTest.DISABLED_AResultAbove1GiBIsSealed` seals such a run, and is too large for CI.
