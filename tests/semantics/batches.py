"""Batches of seeds for the tests on random programs."""

import os

from support.compiler import COMPILERS


def list_batch_indexes(default_count):
    """HEDDLE_RANDOM_BATCH_COUNT overrides `default_count`."""
    return range(int(os.environ.get("HEDDLE_RANDOM_BATCH_COUNT", default_count)))


def list_batch_seeds(batch_index, batch_size):
    return range(batch_index * batch_size, (batch_index + 1) * batch_size)


def make_compile_options(batch_index, *flags):
    """Returns options of compile_program. Eight batches cover each compiler at -O0 to -O3."""
    level_index, compiler_index = divmod(batch_index, len(COMPILERS))
    return {"compiler": COMPILERS[compiler_index], "flags": [f"-O{(level_index + 2) % 4}", *flags]}
