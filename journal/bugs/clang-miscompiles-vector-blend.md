# Clang miscompiled a blend of a selected vector

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** A blend of a selected vector gave a wrong result through the wrapper.

**Cause.** The guard of a [speculated load](clang-speculated-loads.md) used a condition that has a value per lane.

**Fix.** Only scalar conditions count.

**Test.** `selected_vector_lanes` in test_optimizations.py.
