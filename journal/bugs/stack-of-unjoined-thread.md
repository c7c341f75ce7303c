# The small stack of a thread that never ends was not checked

- **Found by:** a stated limit of [small-thread-stack.md](small-thread-stack.md).
- **Symptom:** A recursion of 128 KiB on a stack of 16 KiB was "complete, no bugs" if the thread then waited until the process exited.
- **Cause:** Only an ending thread checked its guard page.
- **Fix:** An exit with the status 0 checks the guard pages of the unjoined threads that have requested a size.
- **Cost:** If there is such a thread, one more step precedes the exit. Without it, a thread that runs only at the exit's switch point would follow the check.
- **Test:** `endless_thread` in tests/semantics/test_stack_sizes.py.
