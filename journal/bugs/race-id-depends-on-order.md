# The ID of a race on several variables depended on their order

**Found by** the independent code review. A new test of hidden-race-on-second-variable.md confirmed it.

**How it showed.** One line raced on two global variables. After two calls of its function were swapped, the bug was `new`.

**Cause.** The ID had the variable of the example's first race.

**Fix.** The bug has the lowest ID among its races, and [is compared by all of them](race-id-depends-on-bound.md). A further variable makes it `new`, as it is a further race.

**Test.** `test_race_on_two_variables_stays_known_in_another_order`.
