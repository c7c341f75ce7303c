# Test processes kept root's capabilities without CAP_SETPCAP

**Found by** independent testing of operation, and by the code review.

**Symptom.** Under `setpriv --bounding-set -setpcap`, a test process had all other capabilities.

**Cause.** `capset` was skipped if `PR_SET_SECUREBITS` failed.

**Fix.** `capset` always runs, and `no_new_privs` keeps `execve` from restoring the capabilities. `SECBIT_NOROOT` is still needed without ptrace,
where `execve` would clear `ADDR_NO_RANDOMIZE`. Root with capabilities, but with neither ptrace nor `CAP_SETPCAP`, is therefore refused with the remedy.

**Test.** `test_root_without_setpcap_drops_its_capabilities` in tests/execution/test_sandbox.py.
