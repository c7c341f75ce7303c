# Hundreds of separate machines

## The question

Do the ramp-up, the distribution of artifacts, failure detection and utilization hold on 600 to 1,000
separate small machines? The simulation says 97%, but it models neither the servers' CPU time nor
bandwidth, and its workers answer a command at once. On a real one-core machine the worker's event
loop competes with the test program, and 600 workers download 4 GB from three storage nodes at the
start of a run. A 32-core machine shows none of this: its network is the loopback device, and a dead
process there resets its connections instead of falling silent.
