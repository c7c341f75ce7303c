# The fingerprint omitted the high half of a stored 16-byte value

- **Found by:** the design review.
- **Symptom:** A program that stored a varying high half, and never loaded it, had no divergence.
- **Cause:** A step holds 64 bits of its stored value. Only the high half of the loaded value was added.
- **Fix:** Both are added. Fingerprints change only for schedules with such an object.
- **Test:** `tests/programs/nondeterministic/stored_high_word.c`.
