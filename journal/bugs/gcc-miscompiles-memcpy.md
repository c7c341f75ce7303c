# The GCC plugin miscompiled `memcpy` on a local variable

**Found by** independent testing of third-party code: mimalloc initialized a mutex with stale stack bytes.

**Symptom.** At `-O2`, `long value = 0; memcpy(&value, bytes, size); return value;` returned 0. A real assertion vanished from
one binary ("complete, no bugs"), and correct programs failed. Releases 27a20d6, f811b3c and c361bf4 have the fault.

**Cause.** `keep_library_call` gives a call of a string builtin an ordinary declaration, so that GCC does not expand it after the
instrumentation. The points-to analysis has run by then. It leaves a builtin's operands out of the call's use and clobber sets,
because the alias oracle knows the builtin. With the new declaration the oracle consulted those sets, and later passes removed stores and loads.

**Fix.** The call's alias information is reset to that of a new call.

**Review of the other statements that the plugins add or change.**

| Change | Why no earlier analysis becomes wrong |
|---|---|
| GCC: range and lane checks, scope marks | `gimple_build_call` resets the alias sets, so the calls may use and change any addressable memory. |
| GCC: temporaries for masks and indexes | They are new and addressable, and only those calls read them. |
| GCC: `mark_addressable` on a checked object | The object was global or aliased already. |
| GCC: removed clobbers, and the empty `asm` on entry | Both only lengthen a lifetime. The variable has no value on entry. |
| GCC: the index report, which is declared pure | It is inserted before any analysis, and changes no memory of the program. |
| Both: rewritten assembly templates | The operands and clobbers stay, and the hook preserves what they do not name. |
| Clang: all passes | They preserve no analysis, except the one that only adds `nomerge`. |

**Old binaries.** The function marker has a new value. GCC put the old one at the end of each function, the constructor of each object
included, and Clang at the start. Submission refuses a binary or library with the old marker anywhere but at the start of a symbol,
whatever `allow_uninstrumented` says.

**Cost.** Programs that GCC built must be rebuilt, and so must stripped ones of Clang.

**Tests.** `tests/semantics/test_sequential_programs.py` compares generated programs with the plain compiler, and fails on c361bf4.
`test_code_of_the_faulty_gcc_plugin` in `tests/execution/test_loading.py` checks the refusal.
