"""Seeded random programs for the enumerator, and their translation to C."""

import random
from dataclasses import dataclass
from itertools import islice

from support.enumerator import generate_schedules

VARIABLE_COUNT = 2
MUTEX_COUNT = 2


@dataclass
class RandomCase:
    program: list
    bound: int
    max_switches: int | None
    schedules: list


def make_random_case(seed, min_schedule_count=8, max_schedule_count=90):
    """Draws programs and limits until their schedule count lies in the given interval."""
    generator = random.Random(seed)
    while True:
        program = _make_program(generator)
        bound = generator.choice([0, 1, 2, 2, 2, 3])
        max_switches = generator.choice([None] * 6 + [1, 2, 3])
        schedules = generate_schedules(program, bound, max_switches)
        schedules = sorted(islice(schedules, max_schedule_count + 1))
        if min_schedule_count <= len(schedules) <= max_schedule_count:
            return RandomCase(program, bound, max_switches, schedules)


def _make_program(generator):
    functions = [make_block(generator, generator.randint(0, 2))]
    for function in range(1, generator.randint(2, 4)):
        parent = functions[0] if generator.random() < 0.7 else generator.choice(functions)
        creation_index = generator.randint(0, len(parent) // 2)
        parent.insert(creation_index, ("create", function))
        if generator.random() < 0.85:
            parent.insert(generator.randint(creation_index + 1, len(parent)), ("join", function))
        functions.append(make_block(generator, generator.randint(1, 3)))
    return functions


def make_block(generator, size, depth=0, held_mutexes=frozenset()):
    statements = []
    free_mutexes = sorted(set(range(MUTEX_COUNT)) - held_mutexes)
    for _ in range(size):
        if free_mutexes and generator.random() < 0.35:
            mutex = generator.choice(free_mutexes)
            body = make_block(generator, 1, depth, held_mutexes | {mutex})
            statements += [("lock", mutex), *body]
            if generator.random() < 0.93:
                statements.append(("unlock", mutex))
            continue
        statements.append(_make_atomic_operation(generator))
        if depth < 2 and generator.random() < 0.5:
            branches = [
                make_block(generator, generator.randint(0, 1), depth + 1, held_mutexes)
                for _ in range(2)
            ]
            if generator.random() < 0.5:
                branches[0].append(generator.choice([("assertion",), ("crash",), ("exit", 3)]))
            statements.append(("if", generator.choice([0, 1, 1, 2]), *branches))
    return statements


def _make_atomic_operation(generator):
    variable = generator.randrange(VARIABLE_COUNT)
    operand = generator.randint(1, 2)
    return generator.choice(
        [
            ("load", variable),
            ("store", variable, operand),
            ("fetch_add", variable, 1),
            ("exchange", variable, operand),
            ("compare_exchange", variable, generator.randint(0, 1), operand),
            ("fence",),
        ]
    )


C_STATEMENTS = {
    "create": "pthread_t thread_{0} = start_thread({function_prefix}_{0});",
    "join": "join_thread(thread_{0});",
    "lock": "pthread_mutex_lock(&mutexes[{0}]);",
    "unlock": "pthread_mutex_unlock(&mutexes[{0}]);",
    "load": "value = atomic_load(&variables[{0}]);",
    "store": "atomic_store(&variables[{0}], {1});",
    "fetch_add": "value = atomic_fetch_add(&variables[{0}], {1});",
    "exchange": "value = atomic_exchange(&variables[{0}], {1});",
    "compare_exchange": "value = {1};atomic_compare_exchange_strong(&variables[{0}], &value, {2});",
    "fence": "atomic_thread_fence(memory_order_seq_cst);",
    "exit": "_Exit({0});",
    "assertion": "assert(false);",
    "crash": "*null_pointer = 1;",
}


def format_c_source(programs, templates=C_STATEMENTS, declarations=""):
    """Returns one C program that runs `programs[INDEX]` when called with the argument INDEX."""
    lines = [
        '#include "test_threads.h"',
        f"atomic_int variables[{VARIABLE_COUNT}];",
        "pthread_mutex_t mutexes[] = {" + "PTHREAD_MUTEX_INITIALIZER," * MUTEX_COUNT + "};",
        "volatile int* volatile null_pointer;",
        declarations,
    ]
    for index, program in enumerate(programs):
        for function, statements in reversed(list(enumerate(program))):
            lines.append(f"static void run_{index}_{function}(void) {{ int value = 0;")
            lines += [*_format_statements(statements, f"run_{index}", templates), "}"]
    entry_points = ", ".join(f"run_{index}_0" for index in range(len(programs)))
    lines.append(f"static const ThreadFunction entry_points[] = {{{entry_points}}};")
    lines.append("int main(int argc, char** argv) { entry_points[atoi(argv[1])](); }")
    return "\n".join(lines) + "\n"


def _format_statements(statements, function_prefix, templates):
    for operation, *operands in statements:
        if operation == "if":
            yield f"if (value == {operands[0]}) {{"
            yield from _format_statements(operands[1], function_prefix, templates)
            yield "} else {"
            yield from _format_statements(operands[2], function_prefix, templates)
            yield "}"
        else:
            yield templates[operation].format(*operands, function_prefix=function_prefix)
