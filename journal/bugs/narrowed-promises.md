# Four promises were narrowed without a change of the product

**Found by** the comparison of the documents (contradictions 3, 4, 5 and 20). The first answer only edited docs/operators/promises.md.

**"`run` waits through an outage."** It gave up after 30 minutes. The limit is removed and the promise restored. The cost is that a job
on a cluster that never returns needs its own time limit. Test: `RecoveryTest.WaitingOutlastsAnOutageOfTwoHours`.

**"A run finishes unless a schedule cannot run for 60 s."** The product kept this, so it is restored. The 1 to 60 s of the architecture page are the
times of the retries and not the delays between them: `retry_abandoned_ranges` gives up only after an attempt at 60 s or later.
The wait for absent workers only adds attempts. Test: `FailureTest.ARunSurvivesRepeatedFailuresOfAllWorkers`.

**"A run stops early only on request."** As written, it contradicts its own page. After an upgrade to other scheduling rules, no node can produce the records of
a running run. Continuing it gives two records for one prefix, against P2 and P4. Leaving it open breaks "a run finishes by itself". Only stopping it remains.
On one machine, the server belongs to its commands, and the same release documented that a killed `run` stops its run. The narrower row stays.

**"The executor, the workers and the faults do not change a report."** The same release promised that each core shortens only its first three samples of
a bug, for at most 30 s each. Which samples those are depends on the workers, and how far 30 s reach depends on the machine, so both cannot hold for the example of a
sampled bug. Counts and bugs are unaffected, and every reported prefix reproduces its bug. The narrower row stays.

Giving up the other promise is possible, and was not built: shorten a sample if fewer than three of the preceding 1,000 have its bug, with a limit on replays
instead of time. A worker would have to rerun those samples, which by calculation delays the first report of a bug by minutes for a test of 200 ms.
