# A producer that an update stops was blocked

**Found by** independent testing of the fixes for controls and long loops. It was a regression of those fixes, and was not released.

**How it showed.** A correct test was `blocked` because its consumers passed `max_steps`.

**Cause.** A producer that learns of its stop from the result of `fetch_add` has no poll, so it got the long extension.

**Fix.** The long extension needs that no deadline is pending. endless-producer.md covers a producer that a thread stops without sleeping.

**Test.** `test_producer_that_an_update_stops_is_complete` has both variants.
