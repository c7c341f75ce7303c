# `st_blocks` counts the holes of a large mapping

- **Found by:** the review of the manual's limits.
- **Symptom:** A sparse file with a writable shared mapping of 16 MiB has blocks, where Linux has none.
- **Cause:** The model does not see stores to a mapping. It scans the holes for them, but only 4 MiB.
- **Failed attempt:** A scan of all holes passes the test. But one schedule with 20 calls of `fstat` under a mapping of 1 GiB then did not end within 6 s, where it took 0.1 s.
  Databases map such files, and call `fstat` for their size.
- **Tests:** `test_large_mapped_hole_has_no_blocks`, an expected failure.
