# A submission over a slow uplink was refused

**Found by** a calculation in an earlier review of library contracts.

**Symptom.** Below about 40 Mbit/s, the blocks of a large file missed their timeout of 10 s.

**Cause.** A client sent 16 blocks of 1 MiB to three nodes at once, and all shared the uplink.

**Fix.** `UploadWindow` starts at 1 MiB, grows while blocks take under a fifth of the timeout, and halves otherwise. A block's timeout starts
when the window admits it, unless an earlier block has failed. Asking whether a node has a block is not limited.

**Cost.** Four more round trips until 16 blocks are in flight. One block must still reach the nodes in 10 s, which takes 2.5 Mbit/s for three.

**Test.** `RecoveryTest.ALargeArtifactIsUploadedOverASlowUplink`, with a simulated uplink of 8 Mbit/s, and `TheBlocksOfAnArtifactTimeOutTogether`.
