# Clang: a false use after scope on a return value

- **Found by:** independent testing of the memory checks.
- **Symptom:** A correct function that returns a small structure was a `use_after_free`, if one branch returned a variable of an inner block and another returned something else.
- **Cause:** The named return value optimization puts that variable into the slot of the return value, which has no lifetime markers. The slot got the variable's block as its scope, although all `return` statements use it.
- **Fix:** The scope of a named variable widens to a block that contains all its mentions.
- **Test:** tests/regressions/cases/shared_return_slot.cpp.
