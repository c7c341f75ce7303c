"""Models the cost of a night's chained programs under rules for placement and for chain starts."""

import heapq
import itertools
import math
import random
import statistics

SLOT_COUNT = 480
# Steps, threads, seconds of a cold subtree at step 0, and cost factors by position in a chain.
CHAINED_PROGRAMS = [
    (1245, 8, 63, [1, 0.83, 0.72]),
    (534, 16, 62, [1, 0.73, 0.68, 0.62, 0.5]),
    (400, 24, 42, [1, 0.45]),
    (240, 32, 28, [1, 0.27]),
    (1251, 8, 20, [1, 0.42]),
]
COSTLY_HOURS = [29, 20, 13, 4.3, 5.5, 4, 4, 3.3, 3.7, 4.4]
Subtree = tuple[int, int]  # The thread and the step.


def list_arrival_times(trusted_extrapolation: float, seed: int) -> list[list[float]]:
    """Returns for each program the times at which it gets a slot."""
    generator = random.Random(seed)
    shares = [math.exp(generator.gauss(0, 0.8)) for _ in range(40)]
    remaining = [3600 * hours for hours in COSTLY_HOURS + [63 * x / sum(shares) for x in shares]]
    service = [0.0] * len(remaining)
    arrivals: list[list[float]] = [[] for _ in remaining]
    free_count, time = SLOT_COUNT, 0
    while indexes := [index for index, seconds in enumerate(remaining) if seconds > 0]:
        weights = {
            index: remaining[index]
            * math.exp(generator.gauss(0, 0.4))
            * (generator.uniform(1, 4) if time == 0 and index >= len(COSTLY_HOURS) else 1)
            for index in indexes
        }
        cap = 4 * statistics.median_low(weights.values())
        for index in indexes:
            if weights[index] > trusted_extrapolation * service[index]:
                weights[index] = min(weights[index], cap)
        for _ in range(free_count):
            arrivals[min((len(arrivals[i]) / weights[i], i) for i in indexes)[1]].append(time)
        free_count, time = 0, time + 5
        for index in indexes:
            remaining[index] -= 5 * len(arrivals[index])
            service[index] += 5 * len(arrivals[index])
            free_count += len(arrivals[index]) if remaining[index] <= 0 else 0
    return arrivals


def select_start(rule: str, free: set[Subtree], running: set[Subtree]) -> Subtree:
    if rule != "middle":
        sign = 1 if rule == "aligned" else -1
        return max(free, key=lambda item: (item[1] & -item[1], sign * item[1], -item[0]))
    candidates = []
    for thread, low in (item for item in free if (item[0], item[1] - 1) not in free):
        end = next(step for step in itertools.count(low) if (thread, step) not in free)
        if (thread, end) in running:
            candidates.append(((end - low) / 2, (thread, (low + end - 1) // 2)))
        else:
            candidates.append((end - low, (thread, end - 1)))
    return max(candidates)[1]


def compute_hours(program_index: int, arrival_times: list[float], rule: str) -> float:
    step_count, thread_count, cold_seconds, factors = CHAINED_PROGRAMS[program_index]
    free = {
        (thread, step)
        for step in range(step_count)
        for thread in range(step * thread_count // step_count + 1, thread_count)
    }
    running: set[Subtree] = set()
    slots = [(time, 0, 0, 0) for time in arrival_times]
    total_seconds = 0.0
    while free:
        time, thread, step, position = heapq.heappop(slots)
        running.discard((thread, step))
        if (thread, step - 1) in free:
            step, position = step - 1, position + 1
        else:
            (thread, step), position = select_start(rule, free, running), 0
        free.remove((thread, step))
        running.add((thread, step))
        seconds = cold_seconds * (1 - step / step_count) ** 2.3 + 0.3
        seconds *= factors[min(position, len(factors) - 1)] * random.uniform(0.7, 1.3)
        total_seconds += seconds
        heapq.heappush(slots, (time + seconds, thread, step, position))
    return total_seconds / 3600


def main() -> None:
    for rule, extrapolation, seed in itertools.product(
        ["aligned", "lowest", "middle"], [0, 50], [1, 2]
    ):
        random.seed(seed)
        arrivals = list_arrival_times(extrapolation, seed)
        hours = sum(compute_hours(i, arrivals[i], rule) for i in range(len(CHAINED_PROGRAMS)))
        print(f"{rule}, trusted extrapolation {extrapolation}, seed {seed}: {hours:.1f} core-hours")


if __name__ == "__main__":
    main()
