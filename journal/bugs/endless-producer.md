# The consumers of an endless producer were cut

- **Found by:** independent testing of the fixes for long loops; a regression against c361bf4.
- **Symptom:** A correct test had a blocked schedule, `STEP:yields2`.
- **Cause:** The extension of a loop without polls takes three quarters of `max_steps`, and its consumers had only the last quarter.
- **Fix:** Once such a loop proves endless, the later steps count toward the limit of 16 times `max_steps`. That allows 21 steps per step of the
  producer; c361bf4 allowed at most 15 to several consumers.
- **Cost:** A real hang in that one schedule takes up to 16 times as long to show. Consumers that need more steps still block it, by name.
- **Tests:** `test_producer_that_an_update_stops_is_complete`. Its former expected failure paused with one `sched_yield`, so the producer never ran
  and the test failed for lack of the extension. It now waits for the producer.
