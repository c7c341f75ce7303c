# The code against its libraries' contracts

Tests written with the code share its author's assumptions. This review compared the code with each library's source or
documentation. "Reproduced" means that the fault was observed before its fix; "read" means that nothing was run.

## GCC 12.2 and Clang 14

Method: the `__tsan_` names in `cc1` and `libLLVM-14`, and the exports of libtsan and libatomic, against the runtime's exports;
then the assembly of 29 forms of access at several optimization levels. The wrong assumption was that `-fsanitize=thread`
instruments every access in compiled code. Each row was reproduced; in the first five, a program with a race passed.
`tests/semantics/test_instrumentation.py` and `test_linking.py` hold the cases.

| Fault | Fix |
|---|---|
| Clang omits members and elements of a stack object that another thread uses (LLVM issue 132739). | A limit of 0 uses makes its capture analysis treat every object as shared. |
| GCC omits a structure that a call takes or returns by value. | A plugin; see below. |
| GCC emits `rep movsb` or `rep stosb` for `memcpy` and `memset` when it optimizes for size. | `-mstringop-strategy=libcall` |
| GCC expands `strcmp`, `__builtin_memcmp`, `bcopy`, `strncat`, `sprintf` and `snprintf` with constant operands. | Options that keep the calls. |
| `-Wp,-D_FORTIFY_SOURCE=2` overrides `-U`, and GCC then expands copies of constant size. | `-Wp,-U` |
| `-fno-sanitize=all` in a response file removes all of GCC's instrumentation. | The specs file deletes the option. |

The plugin is tied to one GCC version and refuses any other (checked with 11.3). The alternative, documenting the gap, would
leave `deadline = now()` unchecked with the default compiler. GCC loads a plugin only if it exports `plugin_is_GPL_compatible`,
so the terms under which that file is distributed must be GPL-compatible. In three programs of the reference workload, the new
options and the plugin added no call of a string function or range callback.

Of 21 command lines in the style of build systems, `-Xlinker -E` and two forms of header precompilation failed, and are fixed.

The review left gaps that [later work](invisible-synchronization.md) closed: intrinsics, Clang's odd and large accesses, the
fiber and `__sanitizer_*` interfaces, and text in the output of `-E`. The callbacks of non-default options (`__tsan_volatile_*`,
`__tsan_read_write*`, `-fsanitize-coverage`) remain undefined symbols, and the wrapper does not expand response files.

### The plugins, the assembly rewriter and the monitor

Sources: `gcc/tsan.cc` and LLVM's `ThreadSanitizer.cpp`, in public copies of later releases than the installed ones. Each
suspicion was therefore tried on the installed compilers, and each row was reproduced. The optimizer's transformations and the
template syntax were probed with programs, not read. `test_optimizations.py`, `test_code_identification.py` and
`test_monitoring.py` in `tests/semantics` hold most cases. The wrong assumption was that optimized code has only the source's
accesses: both sanitizer passes run after optimizations that add loads.

| Verdict | Fault | Fix |
|---|---|---|
| False pass | Instrumented functions were identified by name. | [A marker](invisible-synchronization.md#uninstrumented-objects-and-libraries) |
| False pass | With `-no-pie` from a response file, a race on a global variable was missed. | Submission refuses the executable. |
| False pass | Any library with GoogleTest's symbols and no imported function was accepted. | Only GoogleTest's own libraries are. |
| False pass | LLVM omits a read before a write of the same address, even across an acquire. | A call of `llvm.donothing` before each atomic operation |
| False pass | A weak compare-exchange that bypassed the forced header's macros never failed spuriously. | The plugin adds the failure. |
| False pass | Clang's `-fno-sanitize-thread-atomics` and `-memory-access` were obeyed. | The opposite options follow. |
| False pass | GCC expands `__builtin_strncpy` and `__builtin_mempcpy` despite `-fno-builtin-`; `__strcpy_chk` had no wrapper. | Real calls, and wrappers |
| False pass | `%a1` is a memory operand. Beside an `"=rm"` operand it had no hook and passed the scan. | The lexer knows the modifier. |
| False hang | Monitored code that polled a flag on its own stack was not blocked. | Any monitored read counts. |
| Miscompilation | With `-fipa-ra`, an AVX-512 caller kept `zmm0` across a callee whose hook saves only `ymm0`. | `-fno-ipa-ra` |
| False race | GCC's loop-invariant motion hoists `if (c[i]) sum += global`. | `-fno-tree-loop-im` |
| False race | GCC merges `p->a == 1 && p->c == 2` into one load that covers `p->b`. | Only the bytes in the mask are checked. |
| False race | LLVM loads both variables of `c ? a : b`, and speculates in loop and argument promotion. | One load of the selected address; both promotions are off. |
| Refusal | `{AT&T\|Intel}` with `-masm=intel`; an access after any `.byte`; Clang's atomic minimum, maximum and floating-point addition | Modelled |

With these options, the 12 programs of `examples/bench.toml`, started directly, take 0.83 to 1.05 times their earlier CPU time
(best of three alternating runs, 2 shared cores).

Read, and then tested: the monitor skipped the regions of `AnnotateIgnoreReadsBegin`.

Wrong guesses, all of which behaved correctly: `-fhoist-adjacent-loads`, bit-field comparisons, `-Og`, `asm goto`, flag outputs,
named operands and `%=`.

Remaining: GCC's merged load also covers the right operand of a short-circuit condition, which no option prevents and the
plugin cannot undo. Instrumenting before all optimization would avoid every other speculative load, but was not built: each
callback would make a local object escape. The monitor still omits standard templates that are the only uninstrumented code
beside GoogleTest, and a step in inline assembly does not preserve MMX registers (both read).

## glibc 2.36

Method: 33 calls at the edges of the threading interface, natively and under the runtime. Timed waits accepted a `tv_nsec` of a
second or more and unsupported clocks, where glibc and the kernel return `EINVAL` (reproduced; `invalid_deadlines.c`).
`clock_gettime` still accepts an unknown clock. The other results agree. `pthread_cancel` had two definitions, which
`--allow-multiple-definition` concealed.

## etcd 3.4.23

Source: `etcdserver/api/v3rpc/{lease,watch}.go`, `etcdserver/{apply,quota}.go`, `embed/config.go`.

| Contract | Result |
|---|---|
| A range response has no size limit. | Reproduced: a catalog above the client's 64 MiB never loaded, so retention could not shrink it either. Snapshots are now pages of 16 entries at one revision. |
| Past the quota of 2 GiB, puts and lease grants fail. | Read: 5,000 runs of up to 1 MB exceed it. It is now 8 GiB. A run writes a few revisions, and history is kept for an hour. |
| Pre-vote is off by default. | Read: a returning member forces an election. It is now on. |
| A request has at most 1.5 MiB and 128 operations. | Agrees: a run has at most 1 MB, and a transaction writes at most two keys. |
| A compacted watch ends with `canceled`. | Agrees: the client takes a new snapshot. |
| Renewing an ended lease returns TTL 0; a half-closed stream ends without error. | Agrees. |

## gRPC 1.51

Source: the installed `grpc_types.h` and `server_interface.h`, and excerpts of the subchannel and HTTP/2 transport from public
copies whose exact release is unknown. Read only, except for the last two items, which a second reading found.

- `MIN_RECONNECT_BACKOFF_MS` is the connection timeout, as the client assumes, although the header says otherwise.
- Zero ping strikes and zero pings without data both mean no limit. 1,000 clients with open calls send at most 200 keepalive
  pings per second to a node. etcd's minimum interval of 1 s is below the client's 5 s.
- Sending has no size limit by default; both ends check 64 MiB themselves. Each unary call has a deadline.
- The server shuts down before its completion queue, which is then drained.
- Reproduced: a live result is one message, but its size had no limit. With 66 bugs of 1 MiB of output each, `heddle run` ended
  with an error. A live result now has at most 4 MiB of output.
- Reproduced: each call had a deadline, but a submission had none. Blocks behind the 16 in flight started their own 10 s, and the
  client waited for all of them. With two of three storage nodes killed, 51 MB of files were refused after 21.0 s and one small
  program after 10.5 s. The first failure now ends the submission, which removes the multiple. A block also fails after 6 s of
  errors from a majority, which saves 4 s. Together: 6.8 s and 6.3 s, or 8.7 s and 8.4 s with paused nodes, whose connections
  time out after 8 s (single runs, 2 cores at a load of 5 to 8). A shorter deadline for all calls was rejected, because it would
  refuse submissions to a slow disk. One deadline for the whole submission was too: it leaves no time for an etcd election.

Remaining, by calculation: 16 new blocks for three nodes within 10 s need an uplink of 40 Mbit/s.

## RocksDB 7.8

Source: the installed `options.h`, and damaged stores.

The default `kPointInTimeRecovery` opens successfully after a damaged write-ahead log record and drops all later records. A
replica is then an old disk, which recovery handles. Reproduced on a single node: four changed bytes also destroyed the sealed
report that followed them. A node without peers now opens with `kTolerateCorruptedTailRecords` and salvages the intact objects.
Replicas keep the default: after a power loss, a torn last record would otherwise make every node copy its whole store.

Read: acknowledgements follow `SyncWAL`, and any failed commit, `ENOSPC` included, reopens the database, so nothing depends on
automatic resumption or on a repeated `fsync`. A read error that recurs after the reopening counts as damage.

The first reading trusted the documented contract that an iterator's `status()` reports every error. The second looked at the fixes
after 7.8.3, and pull request 11782 of RocksDB names an exception. Reproduced through the C API: with four changed bytes in the first
block of the second file of a level, a scan returned 21 of 100 keys and an OK status. A listing would omit acknowledged chunks, and the
scrub would not see the damage. With `ignore_range_deletions`, the same scan reports the corruption. No scan needs range deletions,
since they cover only runs that are marked as deleted. That also avoids the fault of pull request 11786, which needs them. A
compaction over the same block failed with the corruption, as it should.
