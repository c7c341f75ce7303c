# pmr resources had no races, and locales false ones

- **Found by:** independent testing of the verdicts, and independent testing with public code.
- **Symptom:** Two threads shared a `monotonic_buffer_resource` without a finding. The deletion of a shared facet raced with its last use.
- **Cause:** These functions are in the uninstrumented C++ library.
- **Fix:** The runtime patches the relocations and the virtual table that lead to them, in libstdc++ and libc++. A call on an unsynchronized
  resource is a write. The release of a locale or facet happens before the last one.
- **Cost:** A scan of the relocations at the start of each process.
- **Tests:** `shared_monotonic_resource.cpp` and `locale_copies_share_facet.cpp` in tests/regressions; `shared_pool_resource.cpp`.
