# A signal never arrives between two plain statements

The review of the manual's limits found it. A handler that checks `debit == credit` passes although its thread runs `debit = 1; credit = 1;`.
`test_signal_arrives_between_two_plain_statements` is the expected failure. It is open.

**A failed attempt.** A prototype made each volatile access a step, through GCC's `--param tsan-distinguish-volatile=1` and two callbacks. It found that bug in 4 schedules. But a correct
loop of 1,000 iterations that checks a `volatile sig_atomic_t` flag went from 2 schedules to 1,002, and the same bug on plain variables with `atomic_signal_fence` still passed.
An access has no type for the callback, so this cost would apply to every volatile variable of a program with a handler.

Two other designs failed on paper:

- Checking the handler's accesses for races with its thread's last step needs no new schedule. But it would report every correct `volatile sig_atomic_t` flag, and
  with those exempt it would miss this program.
- Delivery within a step needs a prefix entry that names an access. A step is indivisible under the core rules, and may have millions of accesses, while an entry has 256 indexes.
