"""Data races by the definitions of the C++20 standard, on sets of events and without vector clocks.

The model extends the enumerator's. Each atomic operation and fence has a memory order as its last
operand, and ("read" | "write", offset, size) accesses plain bytes.

The oracle follows the stale reads and delayed stores of a given prefix. Whether those are allowed
is the subject of axiomatic_model.py.
"""

import re
from collections import defaultdict
from typing import NamedTuple

from support.enumerator import Process, execute_schedule

ACQUIRE_ORDERS = ("acquire", "acq_rel", "seq_cst")
RELEASE_ORDERS = ("release", "acq_rel", "seq_cst")


class Store(NamedTuple):
    value: int = 0
    released: frozenset = frozenset()  # The accesses that reading the store acquires.
    is_update: bool = False


def compute_outcome(program, prefix):
    """Returns the outcome of the schedule `prefix`, which may have deviations."""
    entries = re.findall(r"(\d+):([a-z]*)(\d+)", prefix)
    switches = {int(step): int(index) for step, kind, index in entries if not kind}
    deviations = {int(step): (kind, int(index)) for step, kind, index in entries if kind}
    process = RaceCheckedProcess(program, deviations)
    outcome, _ = execute_schedule(process, switches)
    assert not process.deviations, f"{prefix} has a deviation at a step that is not atomic"
    return outcome


class RaceCheckedProcess(Process):
    INVISIBLE_OPERATIONS = ("fence", "read", "write")

    def __init__(self, program, deviations=None):
        self.deviations = deviations or {}  # The kind and index by step.
        self.step = -2  # The constructor of Process runs main's start, which is no step.
        self.stores = defaultdict(lambda: [Store()])  # In modification order, by variable.
        self.accesses = []
        # Each value is a set of indexes into `accesses`.
        self.predecessors = defaultdict(frozenset)  # What happens before a thread's next event.
        self.released = defaultdict(frozenset)  # What a mutex publishes.
        self.before_release_fence = defaultdict(frozenset)
        self.awaiting_acquire_fence = defaultdict(frozenset)
        self.has_race = False
        super().__init__(program)

    def execute_step(self, thread):
        self.step += 1
        super().execute_step(thread)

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
        if operation in ("load", "store", "fetch_add", "compare_exchange"):
            return self._apply_atomic_operation(value, operation, self.stores[target], *operands)
        thread = self.current_thread
        value = super().apply_visible_operation(value, operation, target)
        match operation:
            case "create":
                self.predecessors[self.thread_by_function[target]] = self.predecessors[thread]
            case "join":
                self.predecessors[thread] |= self.predecessors[self.thread_by_function[target]]
            case "lock":
                self.predecessors[thread] |= self.released["mutex", target]
            case "unlock":
                self.released["mutex", target] = self.predecessors[thread]
        return value

    def _apply_atomic_operation(self, value, operation, stores, *operands):
        def is_write(source):
            if operation == "compare_exchange":
                return source.value == operands[0]
            return operation != "load"

        index = self._choose_source(stores, is_write)
        source, order = stores[index], operands[-1]
        if not is_write(source):
            self._read_store(source, order if operation == "load" else "relaxed")
            return source.value
        if operation == "store":
            stores.insert(index + 1, Store(operands[0], self._get_published_accesses(order)))
            return value
        self._read_store(source, order)
        new_value = operands[-2] + (source.value if operation == "fetch_add" else 0)
        released = source.released | self._get_published_accesses(order)
        stores.insert(index + 1, Store(new_value, released, is_update=True))
        return source.value

    def _choose_source(self, stores, is_write):
        """Returns the index of the store that the operation reads or directly follows."""
        if self.step not in self.deviations:
            return len(stores) - 1
        kind, choice_index = self.deviations.pop(self.step)
        older_indexes = range(len(stores) - 2, -1, -1)
        return {
            "stale": [n for n in older_indexes if not is_write(stores[n])],
            "delay": [
                n for n in older_indexes if is_write(stores[n]) and not stores[n + 1].is_update
            ],
        }[kind][choice_index]

    def _read_store(self, store, order):
        acquired = self.predecessors if order in ACQUIRE_ORDERS else self.awaiting_acquire_fence
        acquired[self.current_thread] |= store.released

    def _get_published_accesses(self, order):
        published = self.predecessors if order in RELEASE_ORDERS else self.before_release_fence
        return published[self.current_thread]
