# The fault run failed on the prefix of a sampled bug

`random --seconds 1800 --workers 4 --heavy-load` failed at 58e1f7b. Two of 755 runs, both sampling runs that a deadline had stopped and `resume` had finished,
reported `aba.c:12` with the prefix `2:1,5:0,6:2`, and the reference with `6:2`. Only the prefix and its preemption count differed, and there was no other violation.

Each core shortens its first three samples of a bug, and the report has the best example. Which samples those are depends on the workers. A stop also cancels a shortening,
and the sample is then stored as it is; this bug has three samples, so that is the likely cause here.

The checker was wrong: the manual of release c361bf4 says that this prefix may differ between runs. A deterministic example would need the sample's index in the stored
bug groups and no time limit on shortening; [bug-narrowed-promises.md](bug-narrowed-promises.md) has another design. Neither was built. Dropping a sample whose shortening was cancelled would lose a found bug.

The checker now accepts another prefix only in a sampling run, and only if its replay gave the bug and the reported preemption count. Every other field must still be equal.
The test is `test_only_a_replayed_sample_may_have_another_prefix`.
