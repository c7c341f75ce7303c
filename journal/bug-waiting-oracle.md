# The waiting oracle accepted any verdict after a long stall

The review of test changes found it (K72). Since 5b19111, any possible outcome passed if it named a long stall, and so did any timing assumption. The earlier check, that no such failure is a bug,
is untrue under the control schedules, so it cannot simply return.

`stall_oracle.py` now finds the first control of each stall among the run's records, without the runtime's account of time. A bug that names a stall needs a control that passes. A timing
assumption needs one that fails, unless a second thread uses time or the prefix has a late reading or ineffective yields. For those, tests/semantics/test_control_fidelity.py has programs with exact verdicts.
