# A test saw an empty device instead of its redirected input

- **Found by:** independent testing of the clients, by reading.
- **Symptom:** A test that sizes its standard input with `fstat`, `lseek` or `FIONREAD` passed without its data.
- **Cause:** Only a read was refused.
- **Fix:** These calls block the schedule too.
- **Cost:** A test that calls `fstat` on all descriptors is blocked while the command's standard input is a pipe. The cause names the remedy.
- **Tests:** `test_missing_input_is_no_pass`.
