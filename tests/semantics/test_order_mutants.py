"""Heddle reports exactly those weakened memory orders in lock-free structures that are bugs."""

import os
from collections import Counter

from semantics.order_mutants import ORDER_VALUES, SOURCES, list_mutants
from semantics.outcome_programs import explore_completely
from support.compiler import compile_program

BOUNDS = (1, 2, 3, 4)
# Correct variants cost the most, since no finding ends their series of bounds.
CORRECT_VARIANT_BOUND = int(os.environ.get("HEDDLE_CORRECT_VARIANT_BOUND", 2))


def test_exactly_the_buggy_mutants_have_findings(client, tmp_path):
    commands, expected_bug_names = {}, set()
    for source in SOURCES:
        binary = compile_program(source)
        commands[source.stem] = [binary]
        for mutant in list_mutants(source):
            commands[mutant.name] = [binary, mutant.site_index, ORDER_VALUES[mutant.order]]
            if mutant.is_bug:
                expected_bug_names.add(mutant.name)

    minimum_bounds = {}
    for bound in BOUNDS:
        names = commands.keys() if bound <= CORRECT_VARIANT_BOUND else expected_bug_names
        pending_names = sorted(names - minimum_bounds.keys())
        if not pending_names:
            break
        entries = [{"name": name, "command": commands[name]} for name in pending_names]
        for program in explore_completely(client, tmp_path, entries, bound).report["programs"]:
            if bugs := program["bugs"]:
                minimum_bounds[program["name"]] = min(bug["preemption_count"] for bug in bugs)

    print("bugs by minimum bound:", sorted(Counter(minimum_bounds.values()).items()))
    assert set(minimum_bounds) == expected_bug_names
