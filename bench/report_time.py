#!/usr/bin/env python3
"""Times `status`, `report`, `diff` and the dashboard's routes for a run of many programs.

The run is on a local cluster with synthetic workers. Build the targets `heddle`, `heddle-cc` and
`load_generator` first. Exits with code 1 if a `status` takes over 2 s.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from many_cases import Workspace

MAX_STATUS_SECONDS = 2
REPEAT_COUNT = 3


def print_times(name: str, times: list[float]) -> None:
    print(
        f"{name}: median {statistics.median(times):.2f} s, slowest {max(times):.2f} s", flush=True
    )


def time_command(workspace: Workspace, name: str, *arguments: str) -> float:
    """Returns the longest time in seconds."""
    times = []
    for _ in range(REPEAT_COUNT):
        start_time = time.monotonic()
        command = [workspace.heddle, *arguments, *workspace.target]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        times.append(time.monotonic() - start_time)
    print_times(name, times)
    return max(times)


def time_status(workspace: Workspace, run_id: str, state: str) -> float:
    return max(
        time_command(workspace, f"status {name}, {state}", "status", run_id, f"--format={name}")
        for name in ("text", "json")
    )


def time_dashboard(workspace: Workspace, run_id: str) -> None:
    command = [workspace.heddle, "dashboard", "--listen=127.0.0.1:0", *workspace.target]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout
            origin, _, query = server.stdout.readline().strip().partition("?")
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            for route in ("view", "run"):
                times = []
                for _ in range(REPEAT_COUNT):
                    start_time = time.monotonic()
                    with opener.open(f"{origin}api/{route}?{query}&run={run_id}") as response:
                        response.read()
                    times.append(time.monotonic() - start_time)
                print_times(f"/api/{route}", times)
        finally:
            server.terminate()


def measure_run(workspace: Workspace) -> float:
    """Returns the longest time of a `status` in seconds."""
    command = [workspace.heddle, "run", "--detach", "suite.toml", *workspace.target]
    run_id = subprocess.check_output(command, cwd=workspace.directory, text=True).strip()
    running_seconds = time_status(workspace, run_id, "after the submission")
    command = [workspace.heddle, "wait", "--quiet", run_id, *workspace.target]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    sealed_seconds = time_status(workspace, run_id, "sealed")
    for name in ("text", "json", "junit", "html"):
        time_command(workspace, f"report {name}", "report", run_id, f"--format={name}")
    for name in ("text", "json"):
        time_command(workspace, f"diff {name}", "diff", run_id, run_id, f"--format={name}")
    time_dashboard(workspace, run_id)
    return max(running_seconds, sealed_seconds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=int, default=100_000)
    default_directory = Path(__file__).resolve().parent.parent / "build/bin"
    parser.add_argument("--bin-directory", type=Path, default=default_directory)
    parser.set_defaults(jobs=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        workspace = Workspace(arguments, Path(directory))
        workspace.write_counter_suite([(2, 1)] * arguments.programs, "max_switches = 2")
        with workspace.use_cluster(0) as cluster_directory:
            path = arguments.bin_directory / "load_generator"
            command = [path, cluster_directory / "cluster.toml", "load", "10", "500", "0"]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as generator:
                try:
                    return 0 if measure_run(workspace) <= MAX_STATUS_SECONDS else 1
                finally:
                    generator.kill()


if __name__ == "__main__":
    sys.exit(main())
