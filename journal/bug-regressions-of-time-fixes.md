# Two regressions of the fixes for controls and long loops

The independent tester of those fixes found both (R2, R9).

A latency check beside a periodic timer became a false bug. A first stall made main due, and a free switch postponed main. The control hid that time, so it missed the switch, and the passing ancestor gave a bug.
An entry that postpones such a timeout is now optional, like the entries after it. The test is `test_latency_check_beside_a_periodic_timer_is_a_timing_assumption`.
bug-lease-beside-periodic-timer.md has a second case.

A producer that learns of its stop from the result of `fetch_add` has no poll, so it got the long extension, and its consumers then passed `max_steps`: a correct test was blocked. The long extension now needs
that no deadline is pending. bug-endless-producer.md covers a producer that a thread stops without sleeping. `test_producer_that_an_update_stops_is_complete` has both variants.
