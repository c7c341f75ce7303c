# A runtime with another message layout was not refused

**Found by** independent testing of the clients, in a program that commit 58e1f7b had linked.

**How it showed.** Each schedule failed with "the test process ended without a response (exit code 125)". That counts as a temporary failure, so `run`
took 60 s to end. `sample` tries every sample, and seemed to hang: 300 samples took 97 s, and it had blocked 3,814 of 10,000 after 170 s.

**Cause.** `Configuration` and `ControlPlan` had gained fields, and the version of the runtime's protocol had stayed 4. The released runtimes have
other rules versions, and were refused.

**Fix.** The version is 5, so the schedule is blocked at once with the advice to rebuild.

**Test.** `ExecutorTest.RuntimeWithAnotherMessageLayoutIsRefused`.
