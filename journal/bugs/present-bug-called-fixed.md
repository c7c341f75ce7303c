# `diff` called a present bug `fixed`

**Found by** independent testing of the clients, and the independent code review.

**How it showed.** A bug was `fixed` after another optimization level, a new member of a global structure, `allow_uninstrumented` or a lower `max_steps`.

**Cause.** The ID had the symbol's name, which inlining changes, and the variable's offset. The comparison listed the settings that may not differ, and knew
nothing of arguments or unchecked code.

**Fix.** The ID has the qualified name from the DWARF scopes, and no offset. The comparison lists the differences that are allowed. A run stores a hash of
each program's arguments, environment, inputs and monitored code, and whether it calls `assert`. A signature has hashes of single properties, so that a renamed
function or an edited line gives `unverified`. So does any new bug that ends schedules, since it may end those of the old one. The cost is more `unverified`.

**Test.** tests/cli/test_diff_properties.py.
