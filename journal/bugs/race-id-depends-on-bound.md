# A known race was `new` at a lower bound

**Found by** independent testing of the clients' fixes, as a regression of [an earlier fix](race-id-depends-on-order.md).

**Symptom.** One line raced on two variables at bound 1, and on one at bound 0. `diff` of the same binary gave `new` and `unverified`.

**Cause.** A bug kept only the lowest signature among its explored races.

**Fix.** It keeps all of them. It is `known` if the baseline has each, and absent only if all are gone. A further variable always makes it `new`.

**Cost.** One stored signature per variable.

**Test.** `test_race_is_known_if_the_baseline_has_all_its_variables`.
