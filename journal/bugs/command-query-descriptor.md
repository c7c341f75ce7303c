# A background command made a program look nondeterministic

`sleeping_commands.c` diverged at bound 2: the memoizer gave a segmentation fault at address 0x308, and `replay` a pass. It needed no fault, only a certain order of the schedules.

The helper that asks the executor for a command's next request calls libc's `send` and `recv`. They are cancellation points, which read the thread descriptor at `%fs`. That was the descriptor of the
command's new thread, whose creation had been a cache hit. No code had marked the page, so its bytes were not loaded, and its pointer to itself was null.

The helper now uses main's descriptor, as all other host code does. The test is `test_background_command_does_not_depend_on_the_pages_of_its_thread`.
