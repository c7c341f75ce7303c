# A generator expression with a list gave an invalid suite file

**Found by** independent testing of the clients' fixes, as a regression of [an earlier fix](unescaped-generator-expression.md).

**Symptom.** `ARGS $<$<CONFIG:Debug>:--level;2>` gave invalid TOML if the condition was false.

**Cause.** CMake splits the expression into two arguments, which got different quotes, and then removes the text between them.

**Fix.** A value with `>` is a literal string too, if it can be one. A first attempt escaped every value with unbalanced brackets, which brought the
earlier bug back for `$<...>->c`. A false expression gives one empty argument.

**Test.** `test_generator_expression_may_span_list_elements`.
