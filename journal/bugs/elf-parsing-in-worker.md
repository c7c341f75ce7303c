# A worker parsed submitted ELF and DWARF data in its own process

**Found by** a review of the sandbox's limits.

**Symptom.** A program whose `.gnu_debugaltlink` names a FIFO blocked a worker's slot for good, because libdw opened that path. Any memory error or
unbounded allocation in elfutils or the demangler would have hit the process that holds the worker's key.

**Cause.** `Symbolizer` and `ProgramImage` called elfutils directly.

**Fix.** `BinaryReader` sends the symbolizer's queries to a sandboxed copy of the executable, with limits on memory and CPU time. Its crash blocks the schedule.
`ProgramImage` needs only the program headers and the dynamic segment, and copies them with checked offsets, so a correct program usually starts no reader.

**Cost.** One more process per symbolizer that is used, and a round trip per new address. The client still parses its own submission directly.

**Tests.** `test_debug_information_cannot_make_a_worker_open_a_file` in tests/execution/test_sandbox.py, and `BinaryReaderTest`.
