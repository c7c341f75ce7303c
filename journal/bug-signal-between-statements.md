# A signal never arrives between two plain statements (K19)

The review of the manual's limits found it. A handler that checks `debit == credit` passes although its thread runs `debit = 1; credit = 1;`.
`test_signal_arrives_between_two_plain_statements` is the expected failure. It is open, and no code was tried; two designs failed on paper:

- Checking the handler's accesses for races with its thread's last step needs no new schedule. But it would report every correct `volatile sig_atomic_t` flag, and
  with those exempt it would miss this program.
- Delivery within a step needs a prefix entry that names an access. A step is indivisible under the core rules, and may have millions of accesses, while an entry has 256 indexes.
