# A `race:` rule hid more than races in its own frames

**Found by** independent testing of the clients.

**How it showed.** `race:append_entry` also hid a heap overflow in that function, and `race:start` hid every race of the main thread. Both runs exited with 0.

**Cause.** The rules were applied to all memory findings, and to the frames outside `main`, such as `__libc_start_main`.

**Fix.** They apply to data races and uses after free, as the manual says. `matches_stack` drops the trailing frames of system libraries and `_start`,
which also corrects `timing:` rules.

**Test.** tests/semantics/test_suppressions.py.
