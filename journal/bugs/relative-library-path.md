# A relative `LD_LIBRARY_PATH` selected another library

**Found by** independent testing of the clients.

**How it showed.** `LD_LIBRARY_PATH=lib heddle run suite/suite.toml` tested `suite/lib`, and passed although the native test failed.

**Cause.** The loader runs in the suite's directory.

**Fix.** The shell's value is made relative to the shell's directory. A value in the suite's `env` still starts at the suite.

**Test.** `test_relative_search_path_of_the_shell_starts_at_its_directory`.
