# The dashboard and the exported page showed wrong facts

**Found by** independent testing of the dashboard.

**How it showed.** A card had the evidence of other bugs. The list and the header named the wrong `max_loop_iterations`. A blocked program read "stopped: deadline".
Deviations were counted as preemptions, or missing. A slow replay froze the page, the chart hid its lost history, large counts were clipped, and live workers
were "unreachable" without a coordinator. `estimate` printed a lower bound as the cost.

**Cause.** The page drew a whole trace for each bug, and the run's stop reason for each program. The list dropped the settings, and the header took their
minimum over all programs. Waiting trace requests took all of the browser's connections.

**Fix.** Each fact now comes from its own bug or program. The seal stores the lowest loop limit that was reached. The page asks for one trace at a time. The chart says
how much it lacks; the samples are still not stored while a run is running. Times that rest on a lower bound read "over".

**Test.** tests/web/test_page_facts.py; `test_runs_survive_a_restart_of_the_cluster` for the workers.
