# The port of a closed listener was free at once

- **Found by:** the review of the manual's limits.
- **Symptom:** A server that restarted on its port without `SO_REUSEADDR` passed, where Linux gives `EADDRINUSE`.
- **Cause:** Only the listener held the port.
- **Fix:** A closed listener's connections hold it while they are open, and for 60 s after the server's side has sent the first FIN, unless a reset follows. They are
  linked from their listener, so closing one writes no memory that all connections share.
- **Cost:** Such a close reads the virtual time, in ticks of 4 ms.
- **Tests:** tests/semantics/test_tcp_ports.py, which compares five cases with the real kernel.

## What remains

[Data, connections and acknowledgements arrive at once.](network-delay.md) TCP's capacity stays approximate.
