# Delayed attempts of a command

## Problem

In release f811b3c a refused `delete` could remove its run later. The client's first attempt waited in a paused coordinator, the second
was refused with "is running", and the first continued after the seal. Each command had its own defence: `cancel` and `resume` named the last
resume that they had seen, a submission relied on its run ID, and `delete` and `drain` had none. Reading the code showed three more faults of
the class: a delayed `drain` undid `drain --undo`, a submission or `resume` that was refused for the limit of 256 running runs could start
later, and a delayed retention could delete a run that had been resumed and sealed again. The defence of `resume` also failed the second of
two simultaneous commands.

## Options

These were compared on paper.

| Option | Assessment |
|---|---|
| A deadline in each request | A coordinator can pause after checking it, and no promise may depend on a clock. |
| The client refuses to delete a running run | It fixes one interleaving. A simultaneous `resume` brings the fault back. |
| Compare-and-swap on a revision of the record | A refusal that depends on other records, such as the limit, leaves the revision unchanged. After a conflict, a client cannot tell whether its own earlier attempt was among the changes. |
| Store each outcome in the record, by nonce | Chosen. It is one rule for all five commands, and simultaneous commands do not conflict. |

The list of outcomes must be bounded, and an attempt whose outcome was dropped would look new. So a client first reads the number of decided
changes, and an attempt is valid only while every outcome since then is kept.

## Cost

A refusal is now a write to a majority, and a change takes one more round trip. A success adds 11 bytes to the record. `cancel` of a stopped run
sends no attempt at all, since the local server does that after every run. An older coordinator would ignore the nonce, so the
protocol version is now 3.
