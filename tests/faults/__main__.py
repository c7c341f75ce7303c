"""Runs one fault scenario and checks its history. Start it with scripts/run_faults.sh."""

import argparse
import os
import traceback
from pathlib import Path

from faults.failover_benchmark import run_failover_benchmark
from faults.group_scenarios import GROUP_SCENARIOS
from faults.harness import Harness
from faults.random_faults import run_random_faults
from faults.scenarios import SCENARIOS as SINGLE_GROUP_SCENARIOS

SCENARIOS = SINGLE_GROUP_SCENARIOS | GROUP_SCENARIOS


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/run_faults.sh", description=__doc__)
    parser.add_argument("scenario", choices=["random", "failover_benchmark", *SCENARIOS])
    parser.add_argument("directory", type=Path, help="a new directory for the logs and the history")
    parser.add_argument("--workers", type=int, default=2, help="for random and failover_benchmark")
    parser.add_argument("--seed", type=int, default=1, help="selects the random faults")
    parser.add_argument("--seconds", type=float, default=1800, help="how long faults are started")
    parser.add_argument("--heavy-load", action="store_true", help="eight clients instead of two")
    parser.add_argument("--retention-seconds", type=int, default=1200, help="the retention_age")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        parser.error("this changes the network and the mounts, so it needs private namespaces")
    return arguments


def run_scenario(arguments):
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    worker_count = 1 if arguments.scenario in SCENARIOS else arguments.workers
    group_count = 3 if arguments.scenario in GROUP_SCENARIOS else 1
    harness = Harness(directory, worker_count, arguments.retention_seconds, group_count)
    if arguments.scenario == "random":
        run_random_faults(harness, arguments.seed, arguments.seconds, arguments.heavy_load)
    elif arguments.scenario == "failover_benchmark":
        run_failover_benchmark(harness)
    else:
        SCENARIOS[arguments.scenario](harness)
    harness.check_history()
    print("passed")


try:
    run_scenario(parse_arguments())
except Exception:
    traceback.print_exc()
    os._exit(1)  # A normal exit would wait for the client threads.
