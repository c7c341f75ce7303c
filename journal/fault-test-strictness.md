# Keeping the fault tests as strict as at e407710

A review, by a reader who wrote none of the changes, of `git diff e407710 -- tests/faults tests/simulation` and of five changes of other tests.
Reading had found two weakenings. Running `scripts/inject_defects.py` found three more: **4 of the 22 injected defects were no longer
detected by the seeds or the test that they name**, one of them known.

## Why seeds lose their races

A seed drives one random sequence, which the faults, the network and the nodes share. Any change of a node's messages shifts it, so a seed is
another experiment after each such change. A race that one seed in hundreds reaches is then lost, and no test fails. Searching for a new seed
repairs that until the next change. So each race now has a fault pattern that many of its seeds reach, or a directed test.

| Defect | Before | Cause | Now |
|---|---|---|---|
| `answering_before_catch_up` | 0 of seeds 1-200; moved to a unit test | It needs an acknowledgement during the lag, and a read while the other holders are down. Most faults last under a second, and others overlap them | P1 in 6 of 25 seeds from 100,001 on; any violation in 24 |
| `reading_the_catalog_before_catch_up` | 0 of 200 | It also needs a coordinator that has read the catalog but has missed the run | 4 of those 25 |
| `off_by_one_range_split` | 0 of 200 as liveness, 3 as P5 | Storage refuses the chunk, and the run now recovers through its retries | The refusal of a chunk that omits a record is a violation: 23 of seeds 1-40 |
| `sealing_without_a_new_group` | its directed test passed | A background refresh found the conflict first, and the seal waited for the investigation | The test drops the listings until the seal has been attempted, and fails with the defect |
| `repeating_a_drain` | seed 50; 40 minutes of other changes later, 0 of 200 | Few seeds drain and undo that | 4 of 25 seeds from 200,001 on, where many requests do |
| Truncating a new leader's retries, for which seeds 1111 to 8762 are kept | 0 of the 7 seeds | The shifted sequence | A directed test already had that race. It is now an injected defect, which that test detects |

Seeds 100,000 to 199,999 repeat one fault, whose phases last 4 to 12 s. Other seeds draw the same numbers as before, and 500 of the new ones pass, as do 200 with many drains.
The seven old seeds stay as ordinary seeds. Seeds 1,000,058 and 1,000,196 were not checked.

Two attempts failed. Restarting the coordinators did not expose the catalog's defect (0 of 25), since a new coordinator does not finish reading the
catalog in that state. Seeds that crash the first coordinator while schedules are blocked did not expose the truncation (0 of 40).

In the last run of all 23, only `repeating_a_drain` was missed, and it was then repaired. `counting_a_divergent_subtree` and `counting_a_minority_write`
were first detected by seeds 52 and 45, so they may be the next to be lost.

A mutant takes about 50 CPU seconds to build, so the tests do not run `inject_defects.py`. Run it after a change of the storage nodes or coordinators.

## Real processes

| Change | Assessment | Repair |
|---|---|---|
| Chunks with a wrong hash were left out of the history | Stricter for retained runs, weaker for deleted ones | The history has all keys and the damaged ones. Each check uses its strict count |
| Two scenarios with a cut-off worker use long ranges | Deepening passes and chains were no longer covered | Two more scenarios. A breakpoint in `Spool::add_chunk` holds the worker past its lease, so the length of its ranges does not matter. Logs show that the passes and the chains have begun |
| A majority is one of a group; the replica check accepts any one group | The same with one group | |
| `flip_bit` uses 0x80 | Still a one-bit fault; the assertions are unchanged | |

## Other tests

| Change | Assessment | Repair |
|---|---|---|
| The expected failure of a long shortening was removed | It depended on the machine, but the known issue lost its test | In the new one, only the shortest failing schedule is slow, by a factor that no machine makes up. It passes if that schedule is fast |
| The salvage test compacts first | It fixes the set-up and adds an assertion | |
| Three tests of executor counts ran without worker checks | Their limits on latency, idle time and messages no longer covered the default | They run both ways. Each check may add one executor: 128 for 108, and 1,008 for 1,000 |
| `test_schedule_that_a_limit_blocks` has larger loops | Its old program is now a long test and ends. Only a limit reached in batches was left | A second test reaches a limit outside of batches |

A second reader, who did not write them, compared these changes of `checker.py`, `cluster.py`, `defects.toml` and the simulation with a1b3f8c, and found each check at least as strict.
