# Only the last joined thread's storage was reused

- **Found by:** the review of [an earlier fix](thread-local-address-reuse.md).
- **Symptom:** After two joins and two creations, the second new thread never got the thread-local addresses or the `pthread_t` of the first joined one. With glibc it does.
- **Cause:** A thread remembered one joined thread.
- **Fix:** It keeps a list, the latest first, like glibc's cache of stacks. Each reuse is one deviation.
- **Cost:** From bound 2, more schedules in a program that creates several threads after several joins.
- **Test:** `test_storage_of_each_joined_thread_is_reused_in_reverse_order` in tests/semantics/test_thread_local_reuse.py.
