"""The schedule counts of the counter program, for the enumerator and for Heddle."""

from collections import Counter

import pytest

from support.enumerator import enumerate_schedules, make_counter_program

# thread_count, operation_count, bound, max_switches, schedule_count, counts_by_preemptions
VECTORS = [
    (2, 1, 3, None, 19, [3, 5, 7, 4]),
    (2, 1, 5, None, 19, [3, 5, 7, 4, 0, 0]),
    (2, 2, 2, None, 32, [3, 9, 20]),
    (3, 4, 2, None, 2322, [13, 213, 2096]),
    (4, 3, 2, None, 26452, [73, 1782, 24597]),
    (3, 4, 2, 2, 236, None),
    (6, 5, 2, 2, 6996, None),
    (8, 5, 2, 2, 24277, None),
    *(
        (thread_count, 1, 0, None, count, [count])
        for thread_count, count in enumerate([1, 3, 13, 73, 501, 4051], start=1)
    ),
]


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: "-".join(map(str, vector[:4])))
def test_counter_schedules(client, counter_program, vector):
    thread_count, operation_count, bound, max_switches, schedule_count, counts = vector
    model = make_counter_program(thread_count, operation_count)
    expected = enumerate_schedules(model, bound, max_switches)
    histogram = Counter(preemption_count for _, preemption_count, _ in expected)
    expected_counts = [histogram[preemption_count] for preemption_count in range(bound + 1)]
    assert len(expected) == schedule_count
    assert counts in (None, expected_counts)

    options = ["--bound", bound] + (
        [] if max_switches is None else ["--max-switches", max_switches]
    )
    run = client.explore_program(counter_program, thread_count, operation_count, options=options)
    assert run.exit_code == 0
    assert run.get_program()["schedule_count"] == schedule_count
    assert run.get_program()["schedule_counts_by_preemptions"] == expected_counts
    assert run.get_program()["max_switches"] == max_switches
    assert run.list_schedules() == expected


def test_prefixes_of_two_threads(client, counter_program):
    expected = sorted(
        [(prefix, 0, "pass") for prefix in ("root", "2:2", "4:2")]
        + [(prefix, 1, "pass") for prefix in ("1:1", "3:2", "2:2,3:1", "4:2,5:0", "2:2,3:1,5:2")]
    )
    assert enumerate_schedules(make_counter_program(2, 1), bound=1) == expected
    run = client.explore_program(counter_program, 2, 1, options=["--bound", 1])
    assert run.list_schedules() == expected
