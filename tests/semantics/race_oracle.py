"""Data races by the definitions of the C++20 standard, on sets of events and without vector clocks.

The model extends the enumerator's. Each atomic operation and fence has a memory order as its last
operand, and ("read" | "write", offset, size) accesses plain bytes.
"""

from collections import defaultdict

from support.enumerator import Process

ACQUIRE_ORDERS = ("acquire", "acq_rel", "seq_cst")
RELEASE_ORDERS = ("release", "acq_rel", "seq_cst")


class RaceCheckedProcess(Process):
    INVISIBLE_OPERATIONS = ("fence", "read", "write")

    def __init__(self, program):
        self.accesses = []
        # Each value is a set of indexes into `accesses`.
        self.predecessors = defaultdict(frozenset)  # What happens before a thread's next event.
        self.released = defaultdict(frozenset)  # What a mutex or an atomic's value publishes.
        self.before_release_fence = defaultdict(frozenset)
        self.awaiting_acquire_fence = defaultdict(frozenset)
        self.has_race = False
        super().__init__(program)

    def get_outcome(self):
        return "data_race" if self.outcome == "pass" and self.has_race else self.outcome

    def apply_invisible_operation(self, operation, *operands):
        thread = self.current_thread
        if operation == "fence":
            if operands[0] in ACQUIRE_ORDERS:
                self.predecessors[thread] |= self.awaiting_acquire_fence[thread]
            if operands[0] in RELEASE_ORDERS:
                self.before_release_fence[thread] = self.predecessors[thread]
            return
        begin, end = operands[0], sum(operands)
        self.has_race |= any(
            index not in self.predecessors[thread]
            and "write" in (operation, other_operation)
            and max(begin, other_begin) < min(end, other_end)
            for index, (other_operation, other_begin, other_end) in enumerate(self.accesses)
        )
        self.predecessors[thread] |= {len(self.accesses)}
        self.accesses.append((operation, begin, end))

    def apply_visible_operation(self, value, operation, target, *operands):
        thread = self.current_thread
        value = super().apply_visible_operation(value, operation, target, *operands[:-1])
        match operation:
            case "create":
                self.predecessors[self.thread_by_function[target]] = self.predecessors[thread]
            case "join":
                self.predecessors[thread] |= self.predecessors[self.thread_by_function[target]]
            case "lock":
                self.predecessors[thread] |= self.released["mutex", target]
            case "unlock":
                self.released["mutex", target] = self.predecessors[thread]
            case "load":
                self._read_atomic(target, operands[-1])
            case "store":
                self.released[target] = self._get_published_accesses(operands[-1])
            case "compare_exchange" if value != operands[0]:
                self._read_atomic(target, "relaxed")
            case "compare_exchange" | "fetch_add":
                self._read_atomic(target, operands[-1])
                self.released[target] |= self._get_published_accesses(operands[-1])
        return value

    def _read_atomic(self, variable, order):
        acquired = self.predecessors if order in ACQUIRE_ORDERS else self.awaiting_acquire_fence
        acquired[self.current_thread] |= self.released[variable]

    def _get_published_accesses(self, order):
        published = self.predecessors if order in RELEASE_ORDERS else self.before_release_fence
        return published[self.current_thread]
