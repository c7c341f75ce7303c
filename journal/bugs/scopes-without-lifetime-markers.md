# Clang gave some variables no scope

- **Found by:** independent testing of the core.
- **Symptom:** With Clang, the use of a compound literal after its block passed. So did that of a variable whose declaration a `goto` or `switch` bypasses.
- **Cause:** Clang's front end emits no lifetime markers for them.
- **Fix:** Before any optimization, the lexical blocks of the debug information are still exact. A scope starts at each mention of the variable, and ends
  before the first call or indirect access outside its block. The block of a literal is the innermost one with all its mentions.
- **Against false bugs:** Clang locates a block's destructors and cleanup functions in its parent, so a call on one of the block's variables does not end the scope.
  Literals are not marked in C89, where an `if` is no block.
- **Cost:** A call per mention of such a variable, if its address escapes. The time was not measured.
- **Tests:** tests/semantics/test_lexical_scopes.py, run with Clang 14 and 19. 40 generated functions with jumps, each in C and in C++ with exceptions, had no finding at -O0 or -O2.
