# Races on wide streams passed, and std::wcout had false ones

- **Found by:** independent testing of `clear()`; the reproduction showed the others.
- **Symptom:** No race between two calls of `clear` or `get` on one `std::wstringstream`, or on the target of its `>>` and `getline`. Two threads that wrote `std::hex` to `std::wcout` had a false race.
- **Cause:** The checks of libstdc++'s functions, and the list of standard streams, named only the symbols for `char`.
- **Fix:** They name those for `wchar_t` too.
- **Test:** `wide_stream_races.cpp` in tests/regressions.
