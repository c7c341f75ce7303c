# `munmap` of an alias raced with nothing

**Found by** independent testing of the fixes of the models.

**How it showed.** An access that was unordered with the `munmap` of its mapping passed, if the page had another mapping.

**Cause.** Since aliased-mappings.md, the detector could not tell the mappings apart.

**Fix.** It also sees each access at a spare address of its mapping.

**Test.** `unmapped_alias_race.c` in tests/regressions.
