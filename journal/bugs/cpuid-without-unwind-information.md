# Assembly functions without unwind information saw the real CPU

- **Found by:** a stated limit.
- **Symptom:** Their `cpuid` returned the worker's values, so a mixed cluster could diverge.
- **Cause:** The runtime patches `cpuid`, `rdrand`, `rdseed` and `rdpid`, and only unwind information told it code from data.
- **Fix:** If such bytes occur elsewhere, it reads the file's symbols, and follows the direct branches from each function, and from each label that a direct call leads to.
- **Still open:** code without a symbol, or behind only an indirect jump or an indirectly called label without a type. Such a label looks like that of a table in `.text`,
  and patching a table would change the program's results. Only some CPUs can make `cpuid` fault.
- **Test:** tests/semantics/test_virtual_cpu.py, whose case `label` is an expected failure.
