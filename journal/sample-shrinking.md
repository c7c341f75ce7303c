# Shrinking sampled prefixes

## Problem

PCT runs the enabled thread with the highest priority, so every unlock or signal that enables such a
thread is a preemption. Bugs in a Raft library were reported with 143 to 735 preemptions, in replay
commands of 8,000 characters.

## Options

| Option | Assessment |
|---|---|
| Delete entries from the prefix | Not built. Every later step number shifts, so nearly all candidates diverge. |
| Repair the prefix entry by entry from traces | Not built. It needs no runtime support, but takes one replay per entry and candidate. |
| Name a step by its thread and that thread's step count | Not built. Removing a preemption removes condition waits, so the counts drift in exactly the programs that need shrinking. |
| Name a step by thread, operation, object and occurrence, and let the runtime follow that guide | Chosen. A candidate takes one replay, and vanished waits do not move the other steps. |

A candidate must have the same set of bugs, so the counts of a sampling run do not depend on which
samples were shrunk.

## What failed

The first version removed preemptions and then single free switches. On a test of over 10,000 steps it
reached at most 5 preemptions, but left 288 to 402 entries: two unrelated threads took turns while a preempted
thread with a lower number waited, and each turn was a free switch that could not go alone. Leaving
whole threads out of the guide brought all three seeds to at most 10 entries.
