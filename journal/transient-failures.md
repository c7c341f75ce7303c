# Retrying after a failure of all workers

A blocked schedule got three attempts on three workers, within milliseconds. A few seconds without disk space or memory on all
workers therefore blocked every subtree and ended a nightly run incomplete. The simulation showed it in 6 of 3,000 seeds.

| Option | Result |
|---|---|
| The worker waits between attempts | Not built: it holds its range and its slot, so one faulty worker stalls the run. |
| A delay for every blocked schedule | Not built: a program with an unsupported call would take a minute to be refused. |
| A backoff per range | Not built: blocked ranges split and merge, so an age has no stable key. |
| Rounds of attempts per program, after its other work, for transient causes only | Chosen. |

The worker marks a lease if the executor threw `kUnavailable`. Refusals are records or `kPermissionDenied`; a missing CPU
instruction, a runtime of another version and files beyond `memory_limit_mib` had to be reclassified. Files beyond the limit still
count as transient if the disk has less free space than the limit. The state is soft: a new leader starts the period again.

With fixed rounds at 1, 2, 4, ... 60 s, a program with thousands of failing leases repeated all of them seven times, and each
stores a chunk. The unit test with adjacent blocked schedules went from 5 s to over 50 s on a loaded machine. Adding 100 ms of
delay per failed lease, up to the period, brought it to 10 s: such a program gets one further round.

The period counts scheduling rounds, so a pause of the coordinator does not use it up. A new record restarts it; otherwise a second
outage hours later would find it spent.

Costs: a disk that stays full, or a test process that is always killed, ends the run 60 s later than before. A subtree that is
abandoned while its program has other work waits for the end of that work, so a deadline can come first. A run that is stopped
during the failure still reports `blocked` prefixes, and the fault harness accepts them for that case.
