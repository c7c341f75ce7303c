# Writing a private mapping back was refused

**Found by** independent testing of the fixes of the models.

**How it showed.** A schedule that writes a private mapping to its own file was `blocked`.

**Cause.** The pages were marked as outdated before the write.

**Fix.** A page is outdated after the write, and only if its bytes differ.

**Test.** `private_mapping_write_back.c` in tests/regressions.
