# Accepted races interleave

**Problem.** A suppressed race had no switch points, so `race:add_reference` turned a lost update into "complete, no bugs".
`no_sanitize("thread")` was ignored, which gave false bugs in SQLite. On SCTBench and ConVul, 14 programs gave only their race and never their failure.

## Options

| Option | Verdict |
|---|---|
| Make steps of the accesses that have raced so far | The tree would depend on the order of exploration. Rejected without a prototype. |
| A test in each callback, and in the translator's inlined marks | Costs every program, and puts the rule into two executors. |
| Decide at compile time | The rules are a setting of the run. |
| Patch only the callbacks inside the matched code | Free elsewhere, but misses callees and variables. At `-O0`, almost all accesses of a C++ method are in callees. |
| Also patch all functions that the matched code can reach | Each access of `std::vector::size` would ask the host for its stack, from any caller. It still misses indirect calls. |
| **Patch all calls in the matched code; the others set a flag of the thread** | Chosen. Other code tests that flag, and asks the host only while it is set. One negative answer clears it. |

A `call` cannot reach the runtime with its 32-bit distance. Trampolines near the binary would be code that the translator must know, so the calls
go through the PLT entry of `__tsan_init`, and a table maps each return address to its target. The wrappers therefore drop `-fno-plt`.

The step is an atomic load or store with a plain order. New operation kinds would have needed a case in nine heuristics; this needed one in the spin detector,
which compares the values of plain loads since their objects change without a step.

## Costs

CPU seconds of 20 schedules with 40 million accesses each, none of them covered; three alternating runs on a loaded machine.

| Rule | Seconds |
|---|---|
| Matches nothing | 0.48, 0.46, 0.56 |
| `race_top:` for an unused function | 0.55, 0.60, 0.50 |
| `race:` for that function, with all callbacks replaced | 1.32, 1.40, 1.33 |

So the callbacks are replaced only if the matched code calls other code, or a rule matches a variable; the last row then took 0.41 s in one run. Matching one rule against a 4.5 MB binary with Abseil
raised the user time of `heddle replay` from 0.75 to 0.97 s.

## Results

With a rule for the whole executable, `-O0`, `--fail-fast`, 3 cores and the sources in the repository of Period, each of the 14 programs reaches its failure:
`reorder_3`, `_4`, `_5`, `_10` and `_20`, both `wronglock` programs, and CVE-2013-1792, 2016-1972, 2016-7911, 2016-9806 and 2017-15265 in at most 1.5 s,
and the two Chess "State" queues in 12 and 14 s. Under a heavier load, those two had not within 20 s. The other five CVEs still fail.
With the 41 programs of the earlier study, which were not all run again, that makes 55 of 59.

## What went wrong on the way

- Clang omits the check of a read that a write follows, so `++count` was one step. The plugin now turns that off for all code, as GCC does.
- CVE-2016-9806 and CVE-2017-15265 were still "complete, no bugs": their failures are a double free and a write after free, which `race:` suppressed too.
  No rule hides those now. A read after free stays suppressible, since lock-free stacks do that on purpose.
- The race filter walked all unordered entries of a page for each access, which is quadratic once each access is a segment: 256,000 steps did not end in 40 s.
  It now stops when all granules of the access are suspects.
- A counter with 16,384 call paths passed the limit of distinct races. A race of a step is suppressed by construction, so it is reported once per pair of instructions.

## Departures from the rule

- Accesses before the first thread creation are no steps. They have no switch points, and a rule for `main` would turn a test's whole set-up into steps.
  That loses no schedule: a plain step has no deviation, and nothing else can run there. A timer's signal needs the kernel model's thread, whose creation counts as the first.
- `memcpy`, `memmove` and `memset` are two steps, so they can tear. GCC's inline structure assignment calls both callbacks before it copies, so it cannot; lowering each one to `memcpy` would slow all programs.
- A rule for a variable makes all accesses to it steps, although it covers no code.
- `free` and the string functions are no steps. The verdict names a suppressed race with one.
