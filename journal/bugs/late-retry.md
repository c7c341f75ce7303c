# A schedule that failed once stayed blocked until the deadline

**Found by** independent testing.

**Symptom.** After a short fault of the only worker, a run that its deadline stopped reported a blocked prefix for a cause that had long ended.

**Cause.** Abandoned ranges were retried only once the program had no other work.

**Fix.** They are also retried during other work, after 10 s and then with a doubling delay.

**Cost.** A schedule that always fails is attempted about 12 more times per worker in 8 hours, by calculation.

**Test.** `RecoveryTest.TheOnlyWorkerRetriesAFailedScheduleBeforeItsOtherWorkEnds`.
