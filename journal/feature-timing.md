# The cost of each new feature on small and large inputs

The question was whether the time or memory of a new feature grows faster than its input. The last section has the seven worst cases, which are fixed.

## Method

Each row is a loop of a few lines with the size as its argument; the programs are not kept. Each ran under `heddle run --jobs 1`, with `--max-switches 0` (the root) unless
the row says otherwise. The time is the report's `cpu_seconds`, which includes the root's second run. The memory is the highest resident size of any one process, polled every 0.1 s; about 90 MB is the server's.
These are single runs on a machine with a load average of about 40 on 32 cores, so they show the growth and no exact cost.

## Through `run`

| Feature | Sizes | CPU seconds | MB at the largest | Growth |
|---|---|---|---|---|
| Leak check, reachable blocks; 3 schedules | 10; 100,000; 1,000,000 | 0.02; 0.13; 1.5 | 204 | linear |
| Leak check, leaked blocks; 3 schedules | 10; 100,000; 1,000,000 | 0.07; 1.6; 16 for two | 642 | linear |
| Uninitialized atomic reads | 10; 10,000; 100,000 | 0.03; 0.16; 1.1 | 331 | linear |
| Forks, one after another | 2; 100; 10,000 | 0.05; 0.13; 18 | 1,907 | linear |
| Processes at once | 2; 100 | 0.04; 0.21 | 92 | linear |
| A child rewrites its heap, with 40 switches | 40 kB; 10 MB; 100 MB | 0.07; 1.6; 6.7 | 1,464 | linear |
| `posix_spawn` | 2; 100; 1,000 | 0.05; 0.62; 6.3 | 576 | linear |
| `system` | 1; 100; 1,000 | 0.05; 0.98; 11 | 116 | linear |
| Stores of a killed child, at bound 2 | 2; 10,000; 1,000,000 | 0.07; 0.09; 0.20 | 94 | 5; 21; 263 schedules |
| Mappings of one file | 10; 1,000; 10,000 | 0.07; 0.23; 5.3 | 1,011 | **quadratic** |
| Record locks on one file | 10; 2,000; 20,000 | 0.04; 0.29; 9.4 | 1,087 | **quadratic** |
| io_uring writes | 8; 10,000; 100,000 | 0.05; 2.4; 7.4 | 1,224 | linear |
| Linux AIO writes in flight | 8; 4,096 | 0.04; 0.66 | 205 | linear |
| Timer signals | 10; 10,000; 100,000 | 0.03; 0.79; 9.0 | 1,292 | linear |
| `SIGEV_THREAD` expirations | 10; 1,000; 10,000 | 0.04; 0.30; 3.1 | 567 | linear |
| Threads, one after another | 10; 10,000; 100,000 | 0.03; 1.2; 7.8 | 1,516 | linear |
| Steps of a long test | 40; 400,000; 4,000,000 | 0.04; 2.6; 14 | 1,226 | linear |
| A file supplied at an absolute path, read once | 1 MB; 500 MB | 0.03; 2.9 | 1,659 | linear |
| `power_loss`: unsynced writes of 100 bytes | 1; 10,000; 100,000 | 0.04; 0.94; 11 | 1,128 | as the states |
| `power_loss`: unsynced pages | 100; 1,000; 10,000 | 0.05; 0.25; 22 | 1,136 | as the states |
| `power_loss`: unsynced files, `"ordered"` | 10; 100; 1,000 | 0.07; 0.20; 9.2 | 1,088 | as the states |
| The same, `"posix"` | 10; 100; 300 | 0.06; 0.13; 0.97 | 163 | **cubic** |
| `power_loss`: 100 steps beside a mapping | 40 kB; 10 MB; 100 MB | 0.03; 0.50; 5.6 | 220 | size times steps |
| `power_loss` at bound 1: writes | 1; 100; 1,000 | 0.06; 0.20; 2.6 | 478 | 8; 384; 14,729 schedules |
| `write` faults at bound 1: writes | 1; 1,000; 10,000 | 0.04; 0.22; 1.5 | 564 | 3 schedules per write |
| `loss` and `reordering` at bound 1: datagrams | 10; 100; 1,000 | 0.04; 0.13; 6.0 | 117 | schedules times steps |
| `connection` at bound 1: connections | 10; 100; 1,000 | 0.10; 0.57; 22 | 460 | schedules times steps |

N unsynced changes give about N²/2 states in all, since each call is a crash point. So a quadratic cost is the least there.

## Through the commands

The program has N cases of `list_arguments`, of which a tenth have a bug. These are wall seconds on 4 shared cores.

| Command | 20 cases | 2,000 | 20,000 | MB at the largest |
|---|---|---|---|---|
| `run` | 0.52 | 11 | 175, beside other tests | 272 |
| `run --baseline latest` | 0.16 | 0.97 | 9.1 | 316 |
| `sample --count 10` | 0.52 | 17 | | |
| `estimate` | 0.40 | 49 | | 63 |
| `report`, text | 0.15 | 0.34 | 2.4 | 142 |
| `report`, JSON | 0.07 | 0.13 | 2.0 | 200 |
| `report`, JUnit | 0.07 | 0.11 | 1.4 | 135 |
| `report`, HTML | 0.48 | 8.7 | 9.0 to 25 | 139 |
| `report --timing` | 0.06 | 0.09 | 0.93 | 134 |
| `status` | 0.06 | 0.09 | 0.35 | 132 |
| `diff` | 0.06 | 0.22 | 0.50 | 173 |
| `replay` of one case | 0.25 | 0.33 | 0.53 | 135 |
| Chromium shows the run in the dashboard, and the HTML report | | | 1.0 and 0.95 | 121 |

The HTML report replays bugs for their step tables. That took about 8 CPU-seconds for both 200 and 2,000 bugs.
With `--gtest`, 20 cases of one `TEST_P` took 0.83 s and 2,000 took 77 s: each start of the framework registers all cases, natively too. See [small cases](small-cases.md).

## What was fixed

CPU seconds in three alternating runs of the builds before and after each change, with equal schedule counts.

| Input | Cause | Change | Before | After |
|---|---|---|---|---|
| 1,000 mappings of one file | Each `mmap` compared all pairs | It compares the new one with the others | 2.20, 2.36, 2.21 | 0.24, 0.12, 0.21 |
| 2,000 unsynced pages | Each state was compared with all earlier ones | A hash table | 3.60, 3.83, 4.04 | 0.81, 0.73, 0.79 |
| 100 steps beside a 10 MB mapping | The comparison with the file went byte by byte | 32 bytes at once | 2.41, 2.16, 2.35 | 0.56, 0.48, 0.53 |
| 300 unsynced files under a `fault:` rule | The states were enumerated although none was offered | With over 16 states, the guest asks first | 4.10, 4.46, 4.56 | 0.16, 0.21, 0.15 |
| 300 unsynced files, `"ordered"` | Each state hashed the whole tree | It adds the difference of its changes | 4.25, 4.25, 4.84 | 0.42, 0.48, 0.51 |
| 150 unsynced files, `"posix"` | The same, and each change was compared with all earlier ones | Only with the lost ones | 3.49, 3.28, 3.63 | 0.30, 0.28, 0.33 |
| A sparse file of 1 GiB, at bound 2 | A second crash read all zeros of the recovered file | Gaps of 1 MiB or more stay holes | 4.51, 2.67, 3.67 | 0.12, 0.14, 0.11 |

The differences of hashes were checked on 150 random programs of 60 calls on names, links and directories: both builds gave equal counts with both file systems.
A state that lacks the creation, removal or rename of a directory still hashes the whole tree. So a test that leaves hundreds of unsynced directories stays cubic.

The lists of mappings and of record locks were left as they are. They matter only from about 10,000 entries of one file.
