"""Enumerates the outcomes of a straight-line program under axiomatic memory models.

- "c++20" follows [intro.races], [atomics.order] and [atomics.fences].
- "c++20 with forwarding" adds the results of store forwarding on x86, which that wording forbids.
- "rc11" follows Lahav et al., "Repairing Sequential Consistency in C/C++11" (PLDI 2017), with the
  release sequences of C++20.
- "x86" is total store order, with a seq_cst store compiled to xchg and a seq_cst fence to mfence.

All of them exclude load buffering. An event is an index into the program's operations, and a
read-modify-write is one event. A relation is a set of pairs of events.
"""

from collections import defaultdict
from itertools import permutations, product
from typing import NamedTuple

from semantics.outcome_programs import Outcome

ACQUIRE_ORDERS = ("acquire", "acq_rel", "seq_cst")
RELEASE_ORDERS = ("release", "acq_rel", "seq_cst")
READ_KINDS = ("load", "exchange", "fetch_add", "compare_exchange")


class Operation(NamedTuple):
    """`kind` is in READ_KINDS, "store", "fence", or "plain_write" to the one non-atomic object."""

    kind: str
    location: str | None = None
    value: int | None = None
    order: str | None = None
    expected: int | None = None
    failure_order: str | None = None


class LocationHistory(NamedTuple):
    """`values[n]` is the value after `n` of `writes`; `read_indexes` maps a read to its `n`."""

    writes: tuple
    values: list
    read_indexes: dict

    def get_coherence_order(self):
        ranks = {event: 2 * index for event, index in self.read_indexes.items()}
        ranks |= {event: 2 * index + 1 for index, event in enumerate(self.writes)}
        return {(a, b) for a in ranks for b in ranks if ranks[a] < ranks[b]}


def compose_relations(first, *others):
    for relation in others:
        successors = defaultdict(list)
        for a, b in relation:
            successors[a].append(b)
        first = {(a, c) for a, b in first for c in successors[b]}
    return first


def close_transitively(relation):
    while new_pairs := compose_relations(relation, relation) - relation:
        relation = relation | new_pairs
    return relation


def is_acyclic(relation):
    while relation:
        targets = {b for _, b in relation}
        remaining_pairs = {(a, b) for a, b in relation if a in targets}
        if remaining_pairs == relation:
            return False
        relation = remaining_pairs
    return True


def make_identity(events):
    return {(event, event) for event in events}


def list_locations(program):
    return sorted({operation.location for thread in program for operation in thread} - {None})


def generate_histories(operations, sequenced_before, location):
    """Yields each modification order and choice of reads that agrees with `sequenced_before`."""
    accesses = {event: op for event, op in enumerate(operations) if op.location == location}
    choices = {"load": [False], "compare_exchange": [False, True]}
    for write_flags in product(*(choices.get(op.kind, [True]) for op in accesses.values())):
        write_set = [event for event, flag in zip(accesses, write_flags, strict=True) if flag]
        loads = [event for event in accesses if event not in write_set]
        for writes in permutations(write_set):
            if any((b, a) in sequenced_before for n, a in enumerate(writes) for b in writes[n:]):
                continue
            values = [0]
            for op in map(accesses.get, writes):
                values.append(op.value + (values[-1] if op.kind == "fetch_add" else 0))
            updates = {
                event: n for n, event in enumerate(writes) if accesses[event].kind != "store"
            }
            for indexes in product(range(len(values)), repeat=len(loads)):
                read_indexes = updates | dict(zip(loads, indexes, strict=True))
                if any(
                    (values[read_indexes[event]] == op.expected) != (event in writes)
                    for event, op in accesses.items()
                    if op.kind == "compare_exchange"
                ):
                    continue
                history = LocationHistory(writes, values, read_indexes)
                if not any((b, a) in sequenced_before for a, b in history.get_coherence_order()):
                    yield history


class Execution:
    """A candidate execution: one history for each location."""

    def __init__(self, operations, sequenced_before, histories):
        self.operations = operations
        self.sequenced_before = sequenced_before
        self.histories = histories
        self.writes = {event for history in histories for event in history.writes}
        self.reads = {event for history in histories for event in history.read_indexes}
        self.fences = {event for event, op in enumerate(operations) if op.kind == "fence"}
        self.reads_from = {
            (history.writes[index - 1], event)
            for history in histories
            for event, index in history.read_indexes.items()
            if index > 0
        }
        self.coherence = {pair for history in histories for pair in history.get_coherence_order()}
        # The union of the modification order and the reads-before relation.
        self.overwritten_by = {(a, b) for a, b in self.coherence if b in self.writes}
        self.seq_cst = self.select_events(["seq_cst"])
        self.synchronizes_with = self.compute_synchronizes_with()
        self.happens_before = close_transitively(sequenced_before | self.synchronizes_with)

    def select_events(self, orders):
        return {
            event
            for event, op in enumerate(self.operations)
            if (op.order if event in self.writes else op.failure_order or op.order) in orders
        }

    def compute_synchronizes_with(self):
        fences = make_identity(self.fences)
        # A path of reads-from edges passes only through read-modify-writes: a release sequence.
        return compose_relations(
            make_identity(self.select_events(RELEASE_ORDERS)),
            make_identity(self.writes) | compose_relations(fences, self.sequenced_before),
            close_transitively(self.reads_from),
            make_identity(self.reads) | compose_relations(self.sequenced_before, fences),
            make_identity(self.select_events(ACQUIRE_ORDERS)),
        )

    def is_coherent(self):
        return is_acyclic(self.sequenced_before | self.reads_from) and not any(
            (b, a) in self.happens_before for a, b in self.coherence
        )

    def is_allowed_by_cpp20(self):
        return self.has_total_order(self.coherence)

    def is_allowed_with_forwarding(self):
        """A load of its thread's weaker store constrains only its later seq_cst writes."""
        weaker_stores = self.writes - self.seq_cst
        loads = {b for a, b in self.reads_from & self.sequenced_before if a in weaker_stores}
        exempt_pairs = {(a, b) for a, b in self.coherence if b in loads & self.seq_cst}
        seq_cst_writes = make_identity(self.writes & self.seq_cst)
        later_pairs = compose_relations(exempt_pairs, self.sequenced_before, seq_cst_writes)
        return self.has_total_order(self.coherence - exempt_pairs | later_pairs)

    def has_total_order(self, coherence):
        """Returns whether the single total order S of [atomics.order] exists."""
        sequenced, happens = self.sequenced_before, self.happens_before
        seq_cst, fences = make_identity(self.seq_cst), make_identity(self.seq_cst & self.fences)
        strongly_happens_before = close_transitively(
            sequenced
            | compose_relations(seq_cst, self.synchronizes_with, seq_cst)
            | compose_relations(sequenced, happens, sequenced)
        )
        coherence_constraints = compose_relations(
            seq_cst | compose_relations(fences, happens),
            coherence,
            seq_cst | compose_relations(happens, fences),
        )
        return is_acyclic(strongly_happens_before | coherence_constraints)

    def is_allowed_by_rc11(self):
        """Returns whether the paper's relation psc is acyclic."""
        sequenced, happens = self.sequenced_before, self.happens_before
        seq_cst, fences = make_identity(self.seq_cst), make_identity(self.seq_cst & self.fences)
        locations = [operation.location for operation in self.operations]
        same_location = {
            (a, b) for a, b in happens if locations[a] and locations[a] == locations[b]
        }
        other_location = sequenced - same_location
        scb = sequenced | same_location | self.overwritten_by
        scb |= compose_relations(other_location, happens, other_location)
        psc_base = compose_relations(
            seq_cst | compose_relations(fences, happens),
            scb,
            seq_cst | compose_relations(happens, fences),
        )
        between_fences = happens | compose_relations(happens, self.coherence, happens)
        return is_acyclic(psc_base | compose_relations(fences, between_fences, fences))

    def is_allowed_by_x86(self):
        instructions = self.reads | self.writes | self.seq_cst
        buffered_stores = self.writes - self.reads - self.seq_cst
        preserved_order = self.sequenced_before & set(product(instructions, repeat=2))
        # A compare-exchange is a locked instruction even if it fails.
        loads = [event for event, op in enumerate(self.operations) if op.kind == "load"]
        preserved_order -= set(product(buffered_stores, loads))
        external_reads_from = self.reads_from - self.sequenced_before
        return is_acyclic(preserved_order | external_reads_from | self.overwritten_by)

    def get_outcome(self):
        """The values are the result of each read, then the final value of each location."""
        results = sorted(
            (event, history.values[index])
            for history in self.histories
            for event, index in history.read_indexes.items()
        )
        final_values = [history.values[-1] for history in self.histories]
        plain_writes = [n for n, op in enumerate(self.operations) if op.kind == "plain_write"]
        has_race = any(
            self.happens_before.isdisjoint([(a, b), (b, a)])
            for a, b in permutations(plain_writes, 2)
        )
        return Outcome((*(value for _, value in results), *final_values), ("data_race",) * has_race)


def compute_outcomes(program):
    """Returns the set of outcomes by model name. `program` has a list of Operation per thread."""
    operations = [operation for thread in program for operation in thread]
    threads = [index for index, thread in enumerate(program) for _ in thread]
    sequenced_before = {
        (a, b) for b in range(len(operations)) for a in range(b) if threads[a] == threads[b]
    }
    candidates = [
        generate_histories(operations, sequenced_before, location)
        for location in list_locations(program)
    ]
    models = {
        "c++20": Execution.is_allowed_by_cpp20,
        "c++20 with forwarding": Execution.is_allowed_with_forwarding,
        "rc11": Execution.is_allowed_by_rc11,
        "x86": Execution.is_allowed_by_x86,
    }
    outcomes = {name: set() for name in models}
    for histories in product(*candidates):
        execution = Execution(operations, sequenced_before, histories)
        if execution.is_coherent():
            outcome = execution.get_outcome()
            for name, is_allowed in models.items():
                if outcome not in outcomes[name] and is_allowed(execution):
                    outcomes[name].add(outcome)
    return outcomes
