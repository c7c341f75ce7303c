# A stop left a sampled bug's prefix unshortened

`random --seconds 1800 --workers 4 --heavy-load` failed at 58e1f7b. Two of 755 runs, both sampling runs that a deadline had stopped and `resume` had finished,
reported `aba.c:12` with the prefix `2:1,5:0,6:2`, and the reference with `6:2`. There was no other violation.

The first answer was wrong. The manual lets such a prefix differ between runs, so the checker was changed to accept any prefix that replays. Its second reader showed
that it then accepted 500 preemptions for every sampled bug, and reproduced the symptom on one core without a fault. That change is undone.

A stop cancelled the executor at once, and the sample that it was shortening was stored as it was. Leaving that sample pending would hide a found bug from the stopped report.
Instead, a worker now lets its last sample go on for 1 s, so a sampling run can stop that much later.
The test is `test_deadline_does_not_leave_a_sample_unshortened`.

Still open: a shortening that needs more than that second is lost, also after `resume`. Repeating it needs a mark in the stored chunk, which was not built.
