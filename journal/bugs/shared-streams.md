# Calls on a shared FILE were never interleaved

- **Found by:** independent testing of the verdicts, and independent testing with public code.
- **Symptom:** Records of two `fwrite` calls were never torn. The write callback of a `fopencookie` stream had a false race, as had
  `fflush(NULL)`.
- **Cause:** The implicit lock of a stream was neither a step nor an edge. The race check also covered glibc's futex wait on that lock,
  although invisible locks order it.
- **Fix:** A call that locks a stream is a step with acquire and release. The first user cannot know that a second will come, so its calls
  are steps too, and lose their preemptions at the end of a schedule in which the stream stayed private. After 96 such calls the rest are no
  steps, and a later second user makes the verdict name `max_loop_iterations`. The rule "a stream that one thread uses adds no switch
  points" is unsound as written: in `conditionally_shared_stream.c`, the second thread uses the stream only if it preempts the first. So a
  stream that another thread opened, or that was open when its thread created one, keeps the preemptions of four calls. So does a stream
  whose thread has changed an atomic, unlocked or posted since it opened the stream, because that can publish it. The four calls count from then on, and
  follow `max_loop_iterations`, which the verdict names if a prefix entry brings a second user after more calls.
- **Cost:** More schedules for programs that share a stream, and up to four switch points for such an exposed one.
- **Tests:** `shared_stream_appends.c`, `custom_stream_shared_by_threads.c` and `flush_all_beside_private_stream.c` in tests/regressions;
  `stream_position.c`; tests/semantics/test_streams.py.
