# A refused `resume` hid a run from the release that can execute it

**Found by** independent testing of the operator's tools.

**Symptom.** After the refusal, f811b3c said "there is no run".

**Cause.** The refusal was stored as an outcome in the run's record, in an encoding that f811b3c cannot read. The cancellation of an
interrupted local run did the same.

**Fix.** `resume` and `cancel` of a run of other rules write nothing. Their outcome cannot change, so a delayed attempt is harmless.

**Test.** `test_refused_resume_leaves_the_record_for_its_release`, for every recorded release.
