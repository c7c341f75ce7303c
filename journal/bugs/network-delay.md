# TCP data always arrives at once (open)

- **Found by:** the review of the manual's limits.
- **Symptom:** A test passes that reads a sent byte without waiting for it, or writes before a reset can have arrived.
- **Cause:** A send appends to the peer's queue, and a close changes the peer's state, in the same step.
- **A failed attempt:** A prototype added a deviation in which a nonblocking read gives `EAGAIN` for data that no `poll` or `FIONREAD` has reported. It found the bug, and a reader that polls first still passed.
  But `write; sleep(1); recv(MSG_DONTWAIT)` became a bug, since the queue has no times. `write; recv(MSG_DONTWAIT)` became one too, although it passed 200,000 times in a row on Linux.
  And `write; poll(0)` still always saw the data, so the model contradicted itself.
- **What a fix needs:** an arrival time for each packet, connection and reset, which `poll`, `epoll` and the verdicts on timing assumptions all follow.
- **Test:** the expected failure `test_sent_byte_may_arrive_late` in tests/semantics/test_tcp_ports.py.
