# Incremental verification

## Problem

A run of 500 million records must seal within 60 s, answer status in 1 s and survive a coordinator
failover in 10 s. Streaming records costs 120 to 290 ns each, which extrapolates to 60 to 145
core-seconds and 6 GB of reads for every rebuild.

## Options

| Option | Assessment |
|---|---|
| Stream everything at the end | A serial tail, and no live status. Kept as the audit: the definition of coverage, and the method for listings and irregular programs. |
| Cache audits of key segments in the coordinator | Not built. The cache dies with the coordinator. |
| Trust the ranges and counts that workers claim | Not built. One off-by-one error in a worker would give a false "complete". |
| Storage nodes prove and summarize each chunk; the verifier combines summaries | Chosen. A chunk has its ancestors, so its range can be proven from it alone. |

Summaries must still show that all chunks describe one tree. A table of ancestor hashes would grow
with the records. Sums of record hashes per pass, and the ancestor hashes at chunk boundaries, grow
only with the chunks. With the boundary, cross-pass or overlap comparison removed, the property test
fails at seed 50, 20 and 26 of its 1,200.

## Wrong guesses

- A sealed incomplete report counts schedules stored only as ancestors, and summaries do not, so the
  count could fall after `resume`. Live counts now start from the previous seal.
- The first paced load runs reached 300,000 to 617,000 of 550,000 offered records/s per phase and used
  27 cores. The generator slept once per record. With sleeps of 50 ms it offers 750,000/s, and all
  processes together use 15 cores.
- 736 million records looked like the hard case, and rebuild in 2.5 s. They were only 85,000 chunks. A
  real night is slower and has ten times as many. On 8 shared cores, a restart of both coordinators
  took 6.2 s late in a run of 354,000 chunks, and 21.9 s late in one of 798,000. Larger pages and tasks
  did not bring that below 10 s; their gain alone was not measured.

## Open

A checkpoint of the per-pass state as an artifact, or longer chunk intervals in long runs, would
shorten the rebuild. Neither is built.
