"""Lists the mutants of the programs in fixtures/lock_free, whose mutation.h defines the sites."""

import re
from typing import NamedTuple

from support.paths import PROGRAMS_DIRECTORY

SOURCES = sorted((PROGRAMS_DIRECTORY / "fixtures/lock_free").glob("*.c"))
SITE_PATTERN = re.compile(r"ORDER\(([^)]*)\)")
ORDER_VALUES = {"relaxed": 0, "acquire": 2, "release": 3, "acq_rel": 4}


class Mutant(NamedTuple):
    name: str
    site_index: int
    order: str
    is_bug: bool


def list_weaker_orders(function_name, order):
    """Returns the orders directly below `order`, and "relaxed" (removal) for every fence."""
    below_seq_cst = {"load_explicit": "acquire", "store_explicit": "release"}
    orders = {
        "seq_cst": {below_seq_cst.get(function_name, "acq_rel")},
        "acq_rel": {"acquire", "release"},
    }.get(order, {"relaxed"})
    return sorted(orders | {"relaxed"} if function_name == "thread_fence" else orders)


def list_mutants(source):
    text = source.read_text()
    mutants = []
    for site_index, site in enumerate(SITE_PATTERN.finditer(text)):
        preceding_text = text[: site.start()]
        line_number = preceding_text.count("\n") + 1
        order, *correct_orders = re.findall(r"\w+", site[1])
        weaker_orders = list_weaker_orders(re.findall(r"atomic_(\w+)\(", preceding_text)[-1], order)
        assert set(correct_orders) <= set(weaker_orders), f"{source}:{line_number}"
        for weaker in weaker_orders:
            name = f"{source.stem}_line_{line_number}_{weaker}"
            mutants.append(Mutant(name, site_index, weaker, weaker not in correct_orders))
    return mutants
