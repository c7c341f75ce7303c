# An accessor's end address gave a false overflow

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** `&table[length]` was a `buffer_overflow` if the accessor's parameter was short, an enumeration or a reference.

**Cause.** The accessor checked each index that it did not recognize as its parameter.

**Fix.** Widening conversions are followed. The cost is that other computed indexes of such an accessor are not checked.

**Test.** `test_exactly_the_invalid_indexes_are_reported`.
