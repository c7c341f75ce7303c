# Two of 1,000 worker machines vanished

**Found by** the night on 1,000 machines (whole-night.md).

**State.** Never reproduced, and not attributed to Heddle. One other worker was down to 242 MiB, so memory is the presumed cause; worker-memory.md has the changes for that.
The night has not been repeated since.

**Test.** None, since no trigger is known.
