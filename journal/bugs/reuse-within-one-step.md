# A stale pointer to a block that is reused within one step passes (open)

- **Found by:** a stated limit, which independent testing of the core confirmed.
- **Symptom:** No finding if a block is allocated, freed and reused with no visible operation between, and the old pointer is then used.
- **Cause:** Only a block that outlives its segment counts for the suspension of reuse.

**A failed attempt: reuse within one step** (`stale_pointer_in_one_step.c`, an expected failure). Counting every freed block as shared found that bug.
But temporaries then trigger the suspension and take its memory. A program that frees 700,000 temporaries before a use after free across a step,
which is found today, was incomplete at a deadline of 10 s, and of 20 s with a smaller memory limit. A spin loop with temporary strings had 7 schedules instead of 5.
