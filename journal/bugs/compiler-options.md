# The options of other kinds of build changed verdicts

**Found by** independent testing of the clients.

**Symptoms.**

- With Clang, the `-fsanitize-ignorelist` of another sanitizer removed the race checks: "complete, no bugs".
- With `-gsplit-dwarf`, different races were located in `move.h` and shared their IDs, so a new bug was called `known`.
- `heddle-c++ header.hpp` linked instead of precompiling the header.

**Cause.** The wrapper dropped a short list of exact options, and did not read response files. It took only `-x c++-header` and
an output named `.gch` for a precompilation.

**Fix.** `wrapper/arguments.cpp` expands response files and drops four classes of option: those that prevent the exploration, remove checks,
add shared counters or lose locations, also behind `-Xclang` and `-mllvm`. GCC gets `-fno-allow-store-data-races`, since `-Ofast` allows invented stores.
A command whose inputs are all headers gets no link options. An explicit `-Wl,--strip-all` stays: the report says that such a binary is monitored.

**Tests.** `tests/semantics/test_compiler_options.py`, and `test_header_is_precompiled` in `test_wrapper.py`.
