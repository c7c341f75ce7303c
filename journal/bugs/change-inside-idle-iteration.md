# No change fell inside an iteration of an idle loop

Independent testing of the core found a silent "complete". A monitor repeats `if (leader) use(leader)` between sleeps, while main sleeps three times and
clears `leader`. Lost updates, reference counts and a `weak_ptr` that joins its own thread passed likewise.

The loop repeats its state, so it was disabled, and only a finished change enabled it. Keeping it inside an early iteration took one stall for each sleep of main.

Now a thread that arrives at an operation that may change an object gives one iteration to each disabled loop that uses that object and has several accesses.
A loop that may be starved gets none, and the verdict then names `max_loop_iterations`.

That alone needed two preemptions, into the iteration and out of it, and the `weak_ptr` case passed at bound 2. The same loop with an unread counter needs one. So the second
switch is free if time has passed since the loop was disabled. A free first switch would double the tree for each change. An iteration before each advance of the time
would miss the case of a main that works instead of sleeping. Neither was built.

Programs with such loops get more schedules. The test is `idle_monitor.c` in tests/regressions.
