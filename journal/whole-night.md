# The whole night on many machines

**Questions that 32 cores cannot answer.**

1. Do separate caches on one-core machines keep the speed over whole trees, or only over the short samples that the
   profiles take?
2. Do 1,000 machines still give throughput in proportion, now that most schedules cost under a millisecond?
