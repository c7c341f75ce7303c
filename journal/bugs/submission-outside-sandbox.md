# A submission ran the program's code outside the sandbox

**Found by** independent testing of restores and the sandbox.

**Symptom.** The constructor of an audit library (`-Wl,--audit=`) created a real file during `heddle run`, also for another user's exported run.

**Cause.** `list_shared_libraries` executed the program's `PT_INTERP` with `LD_TRACE_LOADED_OBJECTS` as an ordinary child.

**Fix.** The loader runs in the sandbox. Read access to `/` would not do: the hostile code could read a key and print it as a library's name, which is
uploaded. So the first run can read only the executable and the loader. `LD_DEBUG=libs` tells which paths it tried, those that are ELF files or loader
caches become readable, and it runs again until nothing is added. A listed path that is no ELF file is refused, because listed files are uploaded.

**Cost.** The loader runs once per level of dependencies. A machine that only submits now needs Landlock or `HEDDLE_SANDBOX=off`.
Hostile code can still have an ELF file of the user uploaded, as a `DT_NEEDED` entry can.

**Tests.** The first three of tests/execution/test_sandbox.py.
