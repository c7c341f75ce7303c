"""On seeded random programs, Heddle reports a race on exactly the schedules that have one."""

import random
import re
from itertools import islice

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from semantics.race_oracle import RaceCheckedProcess, compute_outcome
from support.compiler import compile_text
from support.enumerator import generate_schedules
from support.executors import compare_executors
from support.random_programs import C_STATEMENTS, format_c_source

BATCH_SIZE = 16
BATCH_INDEXES = list_batch_indexes(2)
MAX_SCHEDULE_COUNT = 150
ORDERS = ["relaxed", "acquire", "release", "acq_rel", "seq_cst"]

DECLARATIONS = """
#include <string.h>
_Alignas(4096) char bytes[4 * 4096];
_Thread_local char copy[2 * 4096];
typedef char Bytes1;
typedef short Bytes2 __attribute__((aligned(1)));
typedef long Bytes8 __attribute__((aligned(1)));
#define AT(offset, size) (*(volatile Bytes##size*)(bytes + offset))
#define COPY(destination, source, size) ({ \\
  struct { char bytes[size]; } *from = (void*)(source), *to = (void*)(destination); \\
  *to = *from; __asm__ volatile("" ::: "memory"); 0; })
#define READ(offset, size) \\
  (size == 1 ? AT(offset, 1) : size == 2 ? AT(offset, 2) : size == 8 ? AT(offset, 8) \\
   : size <= 64 ? COPY(copy, bytes + offset, size) \\
   : !memcpy(copy, bytes + offset, (volatile size_t){size}))
#define WRITE(offset, size) \\
  if (size == 1) AT(offset, 1) = 1; else if (size == 2) AT(offset, 2) = 1; \\
  else if (size == 8) AT(offset, 8) = 1; else if (size <= 64) COPY(bytes + offset, copy, size); \\
  else memset(bytes + offset, 1, (volatile size_t){size})
"""
STATEMENTS = C_STATEMENTS | {
    "load": "value = atomic_load_explicit(&variables[{0}], memory_order_{1});",
    "store": "atomic_store_explicit(&variables[{0}], {1}, memory_order_{2});",
    "fetch_add": "value = atomic_fetch_add_explicit(&variables[{0}], {1}, memory_order_{2});",
    "compare_exchange": "value = {1}; atomic_compare_exchange_strong_explicit("
    "&variables[{0}], &value, {2}, memory_order_{3}, memory_order_relaxed);",
    # The barrier keeps Clang from merging adjacent fences.
    "fence": 'atomic_thread_fence(memory_order_{0}); __asm__ volatile("" ::: "memory");',
    "read": "READ({0}, {1});",
    "write": "WRITE({0}, {1});",
}


def make_access(generator, boundary):
    """Returns an access that starts or ends near `boundary`, which separates lines or pages."""
    size = generator.choice([1, 2, 8, 8, generator.randint(3, 64), 100, 4096, 5000])
    offset = boundary + generator.randint(-2, 2) - generator.choice([0, size // 2, size])
    return generator.choice(["read", "write"]), offset, size


def make_operation(generator):
    variable = generator.choice([0, 0, 0, 1])
    return generator.choice(
        [
            [("load", variable, generator.choice(["relaxed", "acquire", "seq_cst"]))],
            [("store", variable, 1, generator.choice(["relaxed", "release", "seq_cst"]))],
            [("fetch_add", variable, 1, generator.choice(ORDERS))],
            [("compare_exchange", variable, 0, 1, generator.choice(ORDERS))],
            [("fence", "release"), ("fetch_add", variable, 1, "relaxed"), ("fence", "acquire")],
            [("fence", generator.choice(ORDERS))],
            [("lock", 0), ("unlock", 0)],
        ]
    )


def make_function(generator, boundary):
    statements = []
    access_index = generator.randint(0, 2)
    for index in range(3):
        if index == access_index or generator.random() < 0.2:
            access = make_access(generator, boundary)
            statements.append(("if", 0, [], [access]) if generator.random() < 0.4 else access)
        if index < 2:
            statements += make_operation(generator)
    return statements


def make_case(seed):
    """Returns a program, its bound and its schedules, of which some but not all have a race."""
    generator = random.Random(seed)
    while True:
        functions = range(1, generator.choice([3, 4]))
        boundary = generator.choice([8192, 8192 + 64])
        program = [[(name, function) for name in ("create", "join") for function in functions]]
        if seed % 2:  # In the step that creates the first thread, or in a later one.
            program[0].insert(generator.randint(1, 2), make_access(generator, boundary))
        program += [make_function(generator, boundary) for _ in functions]
        bound = 4 - len(functions)
        schedules = generate_schedules(program, bound, process_class=RaceCheckedProcess)
        schedules = sorted(islice(schedules, MAX_SCHEDULE_COUNT + 1))
        outcomes = {outcome for _, _, outcome in schedules}
        if len(schedules) <= MAX_SCHEDULE_COUNT and outcomes == {"pass", "data_race"}:
            return program, bound, schedules


@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
def test_races_equal_oracle(client, tmp_path, batch_index):
    cases = [make_case(seed) for seed in list_batch_seeds(batch_index, BATCH_SIZE)]
    binary = compile_text(
        format_c_source([program for program, _, _ in cases], STATEMENTS, DECLARATIONS),
        **make_compile_options(batch_index),
    )
    entries = [
        {"name": f"program_{index}", "command": [binary, index], "bound": bound}
        for index, (_, bound, _) in enumerate(cases)
    ]
    comparison = compare_executors(client, tmp_path, entries)
    deviation_outcomes = set()
    for entry, (program, _, expected) in zip(entries, cases, strict=True):
        records = comparison.check_program(entry["name"])
        actual = [(row["prefix"], row["preemption_count"], row["outcome"]) for row in records]
        deviating = [row for row in actual if re.search(":[a-z]", row[0])]
        assert [row for row in actual if row not in deviating] == expected, program
        for prefix, _, outcome in deviating:
            assert outcome == compute_outcome(program, prefix), (program, prefix)
            deviation_outcomes.add(outcome)
    assert deviation_outcomes == {"pass", "data_race"}
