# Predicting subtree sizes

## Problem

Splitting needs the sizes of unexplored subtrees to make even pieces, and `heddle estimate` needs the
whole tree's size from about a hundred schedules. Knuth's estimator follows one uniformly random
path, and its variance grows with the skew, which is factorial here.

## One size model for both

The model assumes that a forced switch leaves the parent's later switch points as they are, and
counts their subsets within the limits. It needs only the parent's record. The walk scales it per
level by the subtrees that it has finished. The estimator uses it only as a sampling weight, so a
wrong model adds variance and no bias.

At first each free switch counted in full. A simulated run then predicted 125 s to its finish with
31 s left. A free switch lets a thread finish, which removes later choices. The table has the
predicted over the true remainder of a walk on synthetic trees, at its start / 10% / 50%:

| Tree | Weight 1 | Weight 0.5 | Weight 0.3 |
|---|---|---|---|
| 4 threads x 3 operations, bound 2 | 6.4 / 5.1 / 3.3 | 0.87 / 1.8 / 2.1 | 0.31 / 0.97 / 1.6 |
| 7 x 1, bound 0 | 675 / 6.1 / 2.3 | 5.3 / 1.9 / 1.4 | 0.33 / 0.82 / 0.98 |
| 8 x 5, bound 2, `max_switches` 2 | 1.4 / 1.1 / 1.1 | 1.2 / 1.1 / 1.1 | 1.1 / 1.1 / 1.1 |
| 3 x 1 with a rare path of 80, bound 2 | 0.03 / 14 / 1.6 | 0.01 / 13 / 1.5 | 0.00 / 13 / 1.5 |

We chose 0.4. No weight helps on the last tree, where the root says nothing about the rare path.
Splitting recovers because a worker reports at once when its estimate doubles. The estimated finish
does not, so it is confined to within 20% of the total that the probes give.

## The estimator

With 120 schedules per estimate, 97 to 100 of 100 seeds were within a factor of two on each of five
synthetic trees of 15,000 to 221,000 schedules. That was the first version; the unit tests require 90.

One wrong guess: under `max_switches` the last level is known from its parents, so we did not run it.
The counts were right, and the time for `lease_table` was 1.1 core-seconds against a true 219. Nearly
all schedules are on the last level, and there they cost 7 ms instead of 37 µs. The estimator now
runs a sample of that level too and weights each level's cost by its size, which gives 634.

## Counts of the full-size trees

`heddle estimate --jobs 2` of release e4369ce ran twice on each configuration with a known count.

| Configurations with a known count | Source of the count |
|---|---|
| All 12 of `bench.toml` | A complete run |
| The 30 of `nightly.toml` with `max_switches` | Running every schedule that has children |
| 5 of the other 20, one per program | A complete run at the smallest data size |

All 94 estimates of these 47 lay between 0.87 and 1.08 times the true count. The 35 nightly counts
range from 9.1 to 13.6 million.

## The cost of a schedule

Release e4369ce timed the probes, which gave 1 to 5.3 times the CPU time of a complete run on 8 cores.
Consecutive probes share almost no prefix, so each restores and executes more than a worker does, and
the one-time translation was multiplied by the tree's size. The cost now comes from short walks, in
CPU time, with the warm-up counted once per core. [The last section](#accuracy-at-f769291) has the result.

That leaves programs whose segment cache fills over minutes. On 8 cores, `log_append` runs 209
schedules/s in its first 3% and averages 5.8 core-ms, about 1,400/s. No measurement of a few seconds
sees that, and we do not extrapolate, because the cost of a program whose work never repeats does not fall.

We expected the worker's batch size to help, since larger batches run costly shallow schedules early.
It removed a severalfold error on a synthetic tree. On `log_append` the ratio went from 8.0 to 11.7 on 2 cores
and from 2.2 to 5.0 on 8, in single runs between which the executor also changed.

## Reuse between distant keys

The cost of `log_append` falls slowly for a structural reason. An append takes several steps, so a
switch one step later usually gives the same order of entries. For the last switch such schedules are a
few keys apart, but for the first they are a whole subtree apart, about 700 schedules, and the walks
were 4 long. Extrapolating the walks' trend was rejected, since there is no trend within them.

The estimator now runs a random schedule's neighbours, in which one entry is a step later, and then
times the schedule itself. It misses the cache about as often as it would in a run. In the unit test's
model, where groups of four steps are equivalent, at least 18 of 20 seeds are within a factor of two.

## Accuracy at f769291

`bench/estimate_accuracy.py --jobs N` divides each estimate by the result of a complete run. For the
12 programs of `examples/bench.toml`, once each with 2 cores of an AMD EPYC VM, at commit f769291, which had
[earlier rules and a faulty GCC plugin](../CHANGELOG.md#release-e407710):

| Estimate | Ratio |
|---|---|
| Schedule count | 0.94 to 1.01 |
| Core time of `log_append` | 0.43 |
| Core time of the other eleven | 0.78 to 1.58 |
