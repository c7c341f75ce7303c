# Regressions of the fixes in the plugins and the CMake package

**Found by** the independent tester who reviewed those fixes. None was released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Clang miscompiled a blend of a selected vector. | The guard of a speculated load used a condition per lane. | Only scalar conditions count. | `selected_vector_lanes` in `test_optimizations.py` |
| `container_of` on an array's first element was an overflow. | The structure's start was checked. | The accessed member is checked. | `test_array_indexes.py` |
| `&table[length]` was an overflow if the parameter was short, an enumeration or a reference. | The accessor checked each index that it did not recognize as its parameter. | Widening conversions are followed, and other computed indexes of such an accessor are not checked. | the same |
| A `memset` of adjacent members was an overflow if its size was in a variable. | Only constant sizes were exempt. | `memset` is not checked against a member. | the same |
| With Clang, a longer last member was an overflow beside a lambda. | An unnamed type matched every name. | Names must be equal, and all matching types must agree. | the same |
| `CMAKE_C_CLANG_TIDY` broke the build. | The linter gets the command without its launcher, and lacked Heddle's headers. | The command names their directories, and copies are not linted. | `test_cmake_copies.py` |
| A deferred `heddle_add_test` failed. | CMake cannot add a directory then. | The copies are made in the caller's directory, and the response files correct their flags. | the same |

CMake does not tell a function whether its call is deferred. The package knows it only in a directory that has called `find_package(Heddle)` before, or in an ancestor of one.
A deferred call sets a library's source properties in the caller's directory, where another target with the same source gets them too.
