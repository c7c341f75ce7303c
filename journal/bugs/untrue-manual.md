# The manual was untrue or contradicted itself

**Found by** the review of the documents.

**How it showed.** The README stated limits that had been removed, and omitted others. Pages disagreed on exit codes, loops, address reuse and
requirements. Counts of earlier rules read as current. `--help` called a schedule at the limit of CPU time a hang, although it is blocked.

**Cause.** A fact stood on several pages, and a change updated only one. Only the commands and links of the manual have a test.

**Fix.** Each statement was compared with the code. Figures from before rules version 5 name their commit and the [faulty GCC
plugin](gcc-miscompiles-memcpy.md). narrowed-promises.md has the four contradictions that concerned a promise.

**Test.** tests/cli/test_manual.py checks the commands and links. No test checks the prose.
