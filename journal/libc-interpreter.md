# Checking the libc functions that have no wrapper

## Problem

Two threads that passed one `regmatch_t` to `regexec` got "complete, no bugs". The runtime wrapped about 200 of
libc's more than 2,000 functions, and each check found another one.

## Options

| Option | Why not |
|---|---|
| More wrappers, or a table of signatures | It stays incomplete, and sizes such as `nmatch * sizeof(regmatch_t)` need code per function. |
| Checks by parameter type in the compiler plugins | A `FILE*` or `DIR*` would be a write, and array lengths are unknown. |
| Monitoring libc like a prebuilt library | It blocks a schedule instead of reporting a race, doubles the cost of every program, and cannot tell `strlen` inside `printf` from `strlen` inside `regexec`. |
| Single-stepping with the trap flag | A signal per instruction, and no memoization. |
| An interpreter that runs as a helper | Chosen. |

These were judged on paper; only the last was built. A helper marks its operands like translated code, so both executors
share it and segments stay memoizable. It reuses the translator's decoder and runs copies of the real instructions.

## What has to stay unchecked

- `regexec` updates the compiled pattern under a lock that is no step. Treating that lock as an edge would hide the
  race on the result, which is written under it too. So libc's blocks come from a region of their own, and are exempt.
- `strlen` and its relatives read whole vectors. libc reaches them through its GOT, which identifies them without a list.
- `tzset` writes `timezone` under a lock, and a copy relocation can move that variable into the executable.
- A stream's buffer may be the program's, so the remaining stdio functions run directly.
