# `unlink` of a listed undeclared file failed

**Found by** independent testing of the fixes of the memory checks. It was a regression of those fixes, and was not released.

**How it showed.** A directory listing showed an undeclared file, and `unlink` of that name failed.

**Cause.** Removal treated the file as absent.

**Fix.** The removal succeeds.

**Test.** `test_listed_undeclared_file_can_be_removed`.
