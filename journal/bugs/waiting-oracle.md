# The waiting oracle accepted any verdict after a long stall

The review of test changes found it. Since 5b19111, any possible outcome passed if it named a long stall, and so did any timing assumption. The earlier check, that no such failure is a bug,
is untrue under the control schedules, so it cannot simply return.

`stall_oracle.py` now finds the first control of each stall among the run's records, without the runtime's account of time. A bug that names a stall needs a control that passes. A timing
assumption needs one that fails.

Independent testing of the late repairs found that programs with two timed threads were exempt, so the oracle accepted all 44 relabeled bugs of seed 1. Without a failing first control,
the oracle now reads the trace. It requires a load for a result after a step that depends on hidden time, or an excused ancestor. That condition is necessary and not sufficient, so a wrong
verdict after such a step can still pass; tests/semantics/test_control_fidelity.py has programs with exact verdicts for those. The test is
`test_oracle_rejects_bugs_that_are_relabeled_as_timing_assumptions`.
