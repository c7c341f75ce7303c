# mremap never grew in place, and private pages missed writes

- **Found by:** independent testing of the verdicts.
- **Symptom:** Assertions that hold on Linux failed.
- **Cause:** `mremap` without `MREMAP_MAYMOVE` always returned `ENOMEM`. A writable private mapping is a copy.
- **Fix:** `mremap` maps the extension if its addresses are free. When a call changes the file, a private page with other bytes has been
  written and keeps them. One with equal bytes may have been written too, as a snapshot does on purpose, so an access to it is refused.
  Stores through a shared mapping are invisible to the model and still do not reach a private page; that has an expected failure in
  tests/semantics/test_model_limits.py.
- **Tests:** `mremap_in_place.c` and `private_mapping.c` in tests/regressions; `private_mapping_of_changed_file.c`.
