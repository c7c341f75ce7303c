"""Classic litmus tests, seeded random ones, and their C source."""

import random
from itertools import product
from typing import NamedTuple

from semantics.axiomatic_model import READ_KINDS, Operation, list_locations

ALL_ORDERS = ["relaxed", "acquire", "release", "acq_rel", "seq_cst"]
ORDERS_BY_KIND = {
    "load": ["relaxed", "acquire", "seq_cst"],
    "store": ["relaxed", "release", "seq_cst"],
    "fence": ALL_ORDERS[1:],
}
UPDATE_KINDS = ["exchange", "fetch_add", "compare_exchange"]
C_STATEMENTS = {
    "load": "{result} = atomic_load_explicit(&{location}, memory_order_{order});",
    "store": "atomic_store_explicit(&{location}, {value}, memory_order_{order});",
    "exchange": "{result} = atomic_exchange_explicit(&{location}, {value}, memory_order_{order});",
    "fetch_add": (
        "{result} = atomic_fetch_add_explicit(&{location}, {value}, memory_order_{order});"
    ),
    "compare_exchange": (
        "{result} = {expected}; atomic_compare_exchange_strong_explicit(&{location}, &{result}, "
        "{value}, memory_order_{order}, memory_order_{failure_order});"
    ),
    "fence": "atomic_thread_fence(memory_order_{order});",
    "plain_write": "plain_data = 1;",
}
C_DECLARATIONS = "atomic_int x, y, z;\nvolatile int plain_data;"
# Ways to order a shape's accesses. "fences" has relaxed accesses with seq_cst fences between them.
STRENGTHS = ["relaxed", "release_acquire", "seq_cst", "fences"]


class Shape(NamedTuple):
    """`weak_values` is an outcome that no interleaving gives; `strengths` are those that allow it.

    In `text`, "x=1" is a store, "x" a load and "x+1" a fetch_add, and "|" separates threads.
    """

    text: str
    weak_values: tuple
    strengths: list


SHAPES = {
    "store_buffering": Shape("x=1 y | y=1 x", (0, 0, 1, 1), STRENGTHS[:2]),
    "store_forwarding": Shape("x=1 x y | y=1 y x", (1, 0, 1, 0, 1, 1), STRENGTHS[:2]),
    "update_buffering": Shape("x+1 y | y+1 x", (0, 0, 0, 0, 1, 1), STRENGTHS[:2]),
    "message_passing": Shape("x=1 y=1 | y x", (1, 0, 1, 1), STRENGTHS[:1]),
    "load_buffering": Shape("x y=1 | y x=1", (1, 1, 1, 1), []),
    "r": Shape("x=1 y=1 | y=2 x", (0, 1, 2), STRENGTHS[:2]),
    "s": Shape("x=2 y=1 | y x=1", (1, 2, 1), STRENGTHS[:1]),
    "2_plus_2w": Shape("x=1 y=2 | y=1 x=2", (1, 1), STRENGTHS[:2]),
    "read_read_coherence": Shape("x=1 x=2 | x x", (2, 1, 2), []),
    "write_read_coherence": Shape("x=1 x | x=2 x", (2, 1, 2), []),
    "read_write_coherence": Shape("x x=1 | x=2", (2, 2), []),
    "update_atomicity": Shape("x+1 | x+2", (0, 0, 2), []),
    "release_sequence": Shape("x=1 y=1 | y+1 | y x", (1, 2, 0, 1, 2), STRENGTHS[:1]),
    "wrc": Shape("x=1 | x y=1 | y x", (1, 1, 0, 1, 1), STRENGTHS[:1]),
    "wwc": Shape("x=2 | x y=1 | y x=1", (2, 1, 2, 1), STRENGTHS[:1]),
    "rwc": Shape("x=1 | x y | y=1 x", (1, 0, 0, 1, 1), STRENGTHS[:2]),
    "isa2": Shape("x=1 y=1 | y z=1 | z x", (1, 1, 0, 1, 1, 1), STRENGTHS[:1]),
    "w_plus_rwc": Shape("x=1 y=1 | y z | z=1 x", (1, 0, 0, 1, 1, 1), STRENGTHS[:2]),
    "z6": Shape("x=1 y=1 | y+1 y | y=3 x", (1, 3, 0, 1, 3), STRENGTHS[:2]),
    "iriw": Shape("x=1 | y=1 | x y | y x", (1, 0, 1, 0, 1, 1), STRENGTHS[:2]),
}


def parse_access(word):
    if len(word) == 1:
        return Operation("load", word)
    return Operation("store" if word[1] == "=" else "fetch_add", word[0], int(word[2:]))


def parse_shape(shape):
    return [[parse_access(word) for word in thread.split()] for thread in shape.text.split("|")]


def parse_mixed_program(text):
    """Parses the notation of docs/users/memory-model.md, in which capitals are seq_cst."""

    def parse_operation(word):
        operation = Operation("fence") if word == "FENCE" else parse_access(word.lower())
        return operation._replace(order="seq_cst" if word[0].isupper() else "relaxed")

    return [list(map(parse_operation, thread.split())) for thread in text.split("/")]


def make_classic_program(shape, strength):
    program = []
    for accesses in parse_shape(shape):
        thread = []
        for access in accesses:
            if strength == "fences" and thread:
                thread.append(Operation("fence", order="seq_cst"))
            order = "seq_cst" if strength == "seq_cst" else "relaxed"
            if strength == "release_acquire":
                order = {"load": "acquire", "store": "release"}.get(access.kind, "acq_rel")
            thread.append(access._replace(order=order))
        program.append(thread)
    return program


def generate_message_passing_programs():
    """Yields all orders and seq_cst fences for which each thread has a part in the total order."""

    def generate_variants(accesses):
        for has_fence, *orders in product([False, True], *[ORDERS_BY_KIND[accesses[0].kind]] * 2):
            first, second = (op._replace(order=o) for op, o in zip(accesses, orders, strict=True))
            if has_fence or "seq_cst" in orders:
                yield [first, *[Operation("fence", order="seq_cst")] * has_fence, second]

    yield from product(*map(generate_variants, parse_shape(SHAPES["message_passing"])))


def make_unsynchronized_program(seed):
    """Surrounds a flag that does not synchronize with random operations, most of them seq_cst."""
    generator = random.Random(seed)
    orders = generator.choice([("relaxed", "seq_cst"), ("seq_cst", "relaxed"), ("relaxed",) * 2])
    program = [
        [Operation("store", "x", 1, "seq_cst"), Operation("store", "y", 1, orders[0])],
        [Operation("load", "y", order=orders[1]), Operation("load", "x", order="seq_cst")],
        *[[]] * (generator.random() < 0.3),
    ]
    for bit in range(1, 5):
        kind = generator.choice(["load", "load", "store", "store", "fetch_add", "fence"])
        order = generator.choice(["seq_cst", "seq_cst", *ORDERS_BY_KIND.get(kind, ["relaxed"])])
        location = None if kind == "fence" else generator.choice("xyzzz")
        thread = program[-bit % len(program)]
        thread.insert(generator.randint(0, len(thread)), Operation(kind, location, 1 << bit, order))
    return program


def make_random_program(seed):
    """Adds random operations to a classic shape or to empty threads, and draws all orders."""
    generator = random.Random(seed)
    if generator.random() < 0.7:
        program = parse_shape(generator.choice(list(SHAPES.values())))
        extra_access_count = generator.randint(0, {2: 3, 3: 1, 4: 0}[len(program)])
    else:
        program = [[Operation("store", location)] for location in generator.choice(["xy", "xyx"])]
        extra_access_count = 9 - 2 * len(program)
    for _ in range(extra_access_count):
        thread = generator.choice(program)
        access = Operation(generator.choice(["load", "store"]), generator.choice("xy"))
        thread.insert(generator.randint(0, len(thread)), access)

    seq_cst_probability = generator.choice([0, 0, 0.3, 0.6, 0.85])
    fence_probability = generator.choice([0, 0.3, 0.8])

    def draw_order(kind):
        if generator.random() < seq_cst_probability * (2 if kind == "fence" else 1):
            return "seq_cst"
        return generator.choice(ORDERS_BY_KIND.get(kind, ALL_ORDERS)[:-1])

    # Each access has its own bit as its value, so a result identifies the write that was read.
    slots = [(thread, index) for thread in program for index in range(len(thread))]
    for bit, (thread, index) in enumerate(slots):
        kind = generator.choice(UPDATE_KINDS) if generator.random() < 0.25 else thread[index].kind
        value = None if kind == "load" else 1 << bit
        thread[index] = Operation(kind, thread[index].location, value, draw_order(kind))
    accesses = [thread[index] for thread, index in slots]
    for access, (thread, index) in zip(accesses, slots, strict=True):
        if access.kind == "compare_exchange":
            values = {other.value or 0 for other in accesses if other.location == access.location}
            expected = generator.choice(sorted(values - {access.value} | {0}))
            thread[index] = access._replace(expected=expected, failure_order=draw_order("load"))
    for thread, index in reversed(slots):
        if index > 0 and generator.random() < fence_probability:
            thread.insert(index, Operation("fence", order=draw_order("fence")))
    if generator.random() < 0.4:
        first_thread, second_thread = generator.sample(program, 2)
        first_thread.insert(generator.randint(0, 1), Operation("plain_write"))
        second_thread.append(Operation("plain_write"))
    return program


def format_c_threads(program):
    """Returns the C statements of each thread, and the C expressions of an outcome's values."""
    threads, results = [], []
    for thread in program:
        threads.append([])
        for operation in thread:
            result = f"results[{len(results)}]"
            statement = C_STATEMENTS[operation.kind].format(result=result, **operation._asdict())
            threads[-1].append(statement)
            if operation.kind in READ_KINDS:
                results.append(result)
    return threads, results + list_locations(program)
