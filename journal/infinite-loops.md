# Ending an infinite loop early without changing its finding

## Problem

A loop without visible operations, such as a walk over a cyclic list, is a hang when it passes
`max_step_accesses`. The default is 4 billion, so that a legitimate slow step never reaches it. Getting
there takes seconds: a test with one such schedule at `-O0` had not finished after 10 s on a loaded
machine. With hangs in 1% of 50 ms schedules, that more than doubles a run.

## Options

| Option | Assessment |
|---|---|
| Lower the limit | Turns long set-up and verification steps into false hangs. Not built. |
| Lower it at a location that has hung before | A record would depend on what the worker ran earlier. Not built. |
| Compare registers at timer ticks | Unsound: the loop's counter may be in memory that only uninstrumented code writes. Not built; `long_loop_with_equal_registers.c` guards against it. |
| Write-protect all memory to find changes | Sound, but it interferes with the memoizing executor's pages. Not built. |
| Single-step, and save what each instruction writes | Chosen. It works the same on native and translated code. |

The probe starts from the CPU timer, so its timing differs between runs. It therefore reports nothing
itself. When registers and written memory repeat, it reduces the access budget modulo the period and lets
the loop continue. The limit is then reached at the same instruction as without the probe.

## Numbers

A single step costs 14 µs on a virtual machine, where I had guessed 3. So the probe gets 2 instructions
per millisecond of the step so far, at 32 ms, 128 ms, 512 ms and so on. By calculation that is under 4%
of a long step, and nothing for a step below 32 ms. A hanging schedule costs about 57 ms more than a
passing one under `replay`. A run that does no work at all and takes
50 ms in total is still tripled.

## What failed

The first version gave up at every `bts`, `btr` and `btc`, because their bit offset can address memory
outside the operand. The access callbacks use `btc` on a register, so no instrumented loop was ever
proven. No verdict was wrong, and a test with the default limit would only have been slow.
`volatile_flag.c` now sets a limit that cannot be reached, so it ends only if the probe works.

A loop with a counter never repeats and still runs to the limit. Under `auto` that segment is memoized like
any other, so the cost is per distinct input and not per schedule: at a limit of 100 million accesses, 36
hanging schedules of 125 took 0.95 s of CPU time in total, and one replay of such a schedule about 0.28 s.

## Cost of hangs

Two threads do 10 atomic operations each, and 6 of the 420 schedules traverse a cyclic list forever.
The figures are the `cpu_seconds` of one `heddle run --jobs 1` each, on an AMD EPYC core.

| Work per operation | Executor | Without hangs | With hangs |
|---|---|---|---|
| 1.5 million updates | `auto` | 6.98 | 6.95 |
| 1.5 million updates | `replay` | 82.3 | 84.1 |
| None | `auto` | 0.05 | 0.17 |
| None | `replay` | 0.96 | 1.30 |
