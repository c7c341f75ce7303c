# GCC missed the use of a loop's variable through a saved local pointer (partly open)

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** The use after the loop, or in the next iteration, passed.
- **Cause:** GCC has no statement for the start of a scope. A mention after its end moves the start to the loop head, which precedes the exit.
- **Fix:** Before any optimization, the plugin finds the variables whose address a pointer variable carries into the next iteration after the end of the scope.
  Each statement that names such a variable becomes an explicit start. At that stage, those are all inside the scope, and one precedes each valid access.
- **Cost:** Such a variable stays in memory.
- **Still open:** in optimized code, an address that a local structure keeps, or that an inlined function stores in the pointer.
- **A failed attempt:** The same analysis after inlining found both. But the optimizer has then folded `condition ? &variable : &other` into a PHI node, which
  is no statement, so a correct program got two false uses after scope.
- **Tests:** in tests/regressions, `saved_pointer_to_loop_variable.c`, the expected failure `saved_member_points_to_loop_variable.c`, and that correct program,
  `selected_address_of_loop_variable.c`.
