# Design review

The paths are those of release 27a20d6, which still had trace merging and scratch directories.

## Scope

A reading of release e4369ce by a maintainer who had written none of it: `src/` without `src/runtime`,
the protocols, the tests without `tests/programs`, the scripts, the CMake files and the manual. The
examples and experiments were not read.

## Structure

| Question | Finding | Change |
|---|---|---|
| Do dependencies point one way? | The include graph had no cycle, but nothing enforced that. `suite`, a parser, included `client`. | `scripts/check_layers.py` assigns each directory a layer. Loading a submission moved to `cli`. |
| Has each file one job? | Three commands also formatted their output, and one header declared traces, their formats and the debugger. | Formatting moved to `report`, and the header was split. |
| Does logic stand twice? | A search for repeated runs of lines found 96 pairs, 88 of them only alike in shape. Reading found the real ones: `HOST:PORT` parsing four times, clock readings and `argv` construction. | One copy of each is in `base`. |
| Is there dead code? | Unused log levels, a replacement in JUnit output that never matched, and an in-memory disk that only tests used. | Removed, or moved to `tests/support`. |

## Faults

All are fixed.

- With five storage nodes, the epoch exchange never told a peer that a node had caught up.
- A worker discarded a spooled chunk when a storage node denied permission, as it does during an upgrade.
- The files of an abandoned submission were never deleted, and the run list had no paging.
- Any namespace `testing` was exempt from the check for invisible synchronization, and a pattern for
  a function could accept the whole executable.
- `heddle list` created a data directory, and the dashboard omitted workers that never connected.
- `cluster init` kept an etcd certificate for the member's old address.
- Adjacent seeds of `heddle sample` shared all schedules but one. Three seeds gave equal bug counts.
- Without root, a scratch directory of mode 0 could not be removed. The tests had run as root.

## Time per command

Wall and CPU seconds of single runs, on 2 loaded AMD EPYC cores. The small run has 32 schedules and the
large one 359,704.

| Command | Wall | CPU | After the change |
|---|---|---|---|
| `run`, small | 0.21 | 0.18 | |
| `status`, `list`, `unexplored` and each `report` format, small or large | 0.08 to 0.17 | 0.09 | |
| `replay` | 0.14 to 0.23 | | |
| `schedules`, large | 0.19 | 0.19 | |
| `schedules --format json`, large | 3.9 | 2.8 | 1.05 and 0.80, with identical output |
| `estimate`, small and large | 0.21 and 8.6 | | 4.1 for the large one |
| `cluster up` | 1.2 to 1.9 | 0.13 | |
| `cluster down`, one and three etcd members | 0.14 and 2.2 | | 0.16 for three |

The JSON listing built a document per record, and now writes text.

## Left as it is

| Item | Reason |
|---|---|
| A bug's location has the file's name without its directory, so equal names and lines form one group | Stored results contain these locations. The second bug appears once the first is fixed. |
| The fingerprint has only the low half of a stored 16-byte value | Stored fingerprints must stay valid. It can only hide a divergence. |
| The dashboard does not compare a replay with the stored fingerprint | `heddle replay` does. |
| The transport and the coordinator each check a protocol version | Released workers send both. |

## `src/runtime` and `src/instrumentation`

The subdirectories of `runtime` had no cycle, but nothing enforced that. `scripts/check_layers.py` now checks the
order of the table in [runtime.md](../docs/contributors/runtime.md).

| Finding | Change |
|---|---|
| Three files computed the thread of an address, and three functions tested for another thread's area. | `ThreadRegion::get_slot_index` and `find_other_owner`. |
| Two files declared and called glibc's query for the size of static TLS. | `get_static_tls_range` in `guest/threads`. |
| `memo` and `merge` each expanded a byte mask to bits. | `expand_byte_mask` in `support/line.h`. |
| `detect/stack_lifetime` split ranges into accesses, which only `merge` needs. | Moved to `merge`. |
| `UndoLog::get_size_bytes`, a comparison in `ValueTracker` and a limit of `SharedStore` were unused. | The first two are removed, and the limit applies. |

Left as they are:

- Three files call Zydis: the translator, the model of inline assembly and the cycle probe. They need different
  properties of an instruction, and share only the two calls that decode it.
- The host reads `guest/state.h`, which holds both the constant configuration and the guest's mutable state.

A later reading for wrong verdicts is in [false-verdicts.md](false-verdicts.md#second-review). It moved the splitting of
ranges back to `detect/stack_lifetime`, which needs it now, and the limit of `SharedStore` into that class.
