# A user's sources counted as system headers

**Found by** independent testing of the clients.

**How it showed.** A race in `lib/heddle/queue.h` was located at its caller, and the file's text was no part of any ID.

**Cause.** Any path with `/lib/heddle/`, `/lib/gcc/` or `/include/c++/`, or below `/usr/lib/`, was a system header.

**Fix.** The patterns need a toolchain's target or version, and Heddle's two headers with code are matched by name.

**Test.** `test_source_in_a_directory_like_a_toolchains_has_its_location`.
