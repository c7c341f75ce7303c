# A power loss emptied a worker's spooled chunks

**Found by** independent testing of the cluster's histories.

**Symptom.** 22 of 22 chunks, 5 to 26 s old, were truncated, and their work was repeated.

**Cause.** The spool never synced its files.

**Fix.** It writes them durably, off the event loop.

**Cost.** Syncs for each chunk that is not acknowledged within 0.2 s; not measured.

**Test.** The fault scenario `cut_isolated_worker_power`.
