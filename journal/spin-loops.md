# Spin loops

**Problem.** A waiting loop must end, and a bounded loop of loads must keep its exact schedule count.

**Exact spins** compare registers, stack and the objects used. That cannot see state in uninstrumented
code, such as `rand()`, so a thread could be disabled wrongly and give a false hang. Interposing each
such function was rejected as incomplete. Instead each spinning thread runs alone before a hang is declared.

**Spins with a counter** cannot be told from bounded loops, so a threshold decides. Two spinners at bound
2 give roughly (4N)²/2 schedules: about 130,000 for N = 128 and 8 million for N = 1,000 (estimates). 128
was chosen. A count per object keeps a scan of many hazard pointers from looking like polling.

`while (!stop) operations++` changes shared data on each iteration and still waits. It has the second,
higher threshold. Two threads that wake each other and starve a third were missed at first and gave a
false hang; the check every 8,191 steps covers them.
