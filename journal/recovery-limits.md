# What shows that a recovery run has met a limit

The root decides whether a cut schedule is a hang, and whether a failure may come from an absent file under `/proc`. It has no recovery run. So a recovery
run of 4,000 steps under `max_steps = 1000` was a `hang`, and one that needed `/proc/sys/vm/swappiness` had an `assertion`.

| Option | Consequence |
|---|---|
| Each crash state's default recovery run counts as a root | An endless loop over a partial record is only blocked. So is each recovery bug of a library that probes `/sys`. |
| Only the recovery run after the root's exit counts | A clean shutdown leaves nothing to replay, so the long runs are still hangs. |
| Both (chosen) | See below. |

- A recovery run gets the limit of a long test if the default run from its own state approaches a limit on steps. That is a function of the state, so results stay reusable.
- A run that is still cut, or that fails after an absent path, is compared with the recovery runs after the root's last crash point: up to three, which include the loss of all changes and of none.
  They run only on the first such failure.

What remains: a finite recovery run from a partial state is a `hang` if it passes 64 times `max_steps`, or `max_step_accesses`, while those runs stay far below. Heddle cannot tell it from an endless one.
`tests/semantics/test_recovery_limits.py` has both sides of each rule.

**The cost.** An endless recovery run whose state keeps changing now runs to the limit of a long test before it is a `hang`. One thread's endless increment of an atomic, with `max_steps = 100000`, took 34 s,
against 7 s for the same loop after a failed `fsync` (one run each, on a loaded machine). With the default `max_steps` it had not ended after 100 s. Taking the length from the first cut run, instead of a separate one, gave 33 s and was not kept.
