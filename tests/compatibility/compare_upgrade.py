"""Stores runs with an earlier release's binaries, upgrades to this build, and compares the answers.

    PYTHONPATH=tests python3 -m compatibility.compare_upgrade RELEASE/build NEW_DIRECTORY

Unlike the fixtures in releases/, the stores are the release's own files, with the programs in them.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from compatibility.test_stored_runs import remove_added_keys
from support.client import write_suite
from support.paths import BINARY_DIRECTORY, PROGRAMS_DIRECTORY

SOURCES = (
    "buggy/atomics/lost_update.c",
    "buggy/deadlocks/lock_order.c",
    "buggy/hangs/step_limit.c",
    "buggy/memory/read_after_free.c",
    "buggy/races/write_write.c",
    "buggy/time/lease_expires_after_check.c",
    "buggy/weak_memory/delayed_compare_exchange.c",
    "nondeterministic/after_preemption.c",
    "fixtures/counter.c",
)
INPUT_BYTES = bytes(range(256)) * 10_000  # Three blocks.
USAGE_EXIT_CODE = 2
QUERIES = ("status", "report", "schedules", "unexplored")


class Release:
    def __init__(self, binary_directory: Path, target: tuple[str, Path]) -> None:
        self.binary_directory = binary_directory
        self.target = target

    def run_command(self, subcommand: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [self.binary_directory / "heddle", subcommand, *self.target, *arguments]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)

    def control_cluster(self, action: str, *options: str) -> None:
        if self.target[0] == "--cluster":
            command = [self.binary_directory / "heddle", "cluster", action, self.target[1].parent]
            subprocess.run([*command, *options], check=True, capture_output=True)

    def read_answer(self, *arguments: str) -> object:
        """Returns the exit code, and the JSON document or lines."""
        result = self.run_command(*arguments, "--format=json")
        texts = [result.stdout] if result.stdout.startswith("{\n") else result.stdout.splitlines()
        return [result.returncode, *map(json.loads, texts)]

    def read_bug_statuses(self, run_id: str) -> dict[tuple[str, str, str], str]:
        """Returns the baseline status of each bug, by its program, location and message."""
        report = json.loads(self.run_command("wait", run_id, "--format=json").stdout)
        return {
            (program["name"], bug["location"], bug["message"]): bug["baseline_status"]
            for program in report["programs"]
            for bug in program["bugs"]
        }

    def start_run(self, subcommand: str, *arguments: object) -> str:
        result = self.run_command(subcommand, "--detach", *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()


def write_release_suite(binary_directory: Path, directory: Path) -> Path:
    directory.mkdir(parents=True)
    programs = []
    for source in map(PROGRAMS_DIRECTORY.joinpath, SOURCES):
        flags = ["-O1", "-g", "-D_GNU_SOURCE", "-pthread", f"-I{PROGRAMS_DIRECTORY}/include"]
        compiler = binary_directory / "heddle-cc"
        subprocess.run([compiler, *flags, source, "-o", directory / source.stem], check=True)
        programs.append({"command": [source.stem], "max_steps": 200})
    (directory / "input.bin").write_bytes(INPUT_BYTES)
    programs[-1] = {"command": ["counter", 4, 3], "files": ["input.bin"]}
    return write_suite(directory / "suite.toml", programs)


def store_runs(old: Release, suite_path: Path) -> list[str]:
    """Returns the IDs of the sealed runs."""
    endless = ("--bound=9", "--executor=replay", "--", suite_path.with_name("counter"), 6, 6)
    has_baselines = "--baseline" in old.run_command("run", "--help").stdout
    baseline = ["--baseline=latest"] if has_baselines else []
    run_ids = []
    for arguments in (
        ("run", "--bound=1", suite_path),
        ("run", *baseline, suite_path),
        ("run", "--bound=1", *baseline, suite_path),
        ("run", "--fail-fast", "--executor=replay", suite_path),
        ("sample", "--count=50", suite_path),
        ("run", "--deadline=2s", *endless),
        ("run", *endless),
    ):
        run_ids.append(old.start_run(*arguments))
        if arguments == ("run", *endless):
            time.sleep(2)
            old.run_command("cancel", run_ids[-1])
        old.run_command("wait", run_ids[-1])
    old.run_command("resume", run_ids[2], "--bound=2")
    deleted_id = old.start_run("run", "--bound=0", suite_path)
    old.run_command("wait", deleted_id)
    old.run_command("delete", deleted_id)
    return run_ids


def list_export_differences(
    old: Release, new: Release, run_id: str, directory: Path
) -> Iterator[str]:
    """The earlier release must explore the exported program as it did in the run."""
    result = new.run_command("export", run_id, "--program=counter", directory)
    result.check_returncode()
    environment = os.environ | {"PATH": f"{old.binary_directory}:{os.environ['PATH']}"}
    rerun = subprocess.run(
        ["bash", "-c", result.stdout], env=environment, capture_output=True, text=True, check=False
    )
    report = json.loads(new.run_command("report", run_id, "--format=json").stdout)
    if f" {report['programs'][-1]['schedule_count']:,} schedules" not in rerun.stdout:
        yield f"{result.stdout} printed {rerun.stdout}{rerun.stderr}"
    if (directory / "files/input.bin").read_bytes() != INPUT_BYTES:
        yield f"{directory} has another input file"


def list_differences(
    directory: Path, suite_path: Path, old: Release, new: Release
) -> Iterator[str]:
    old.control_cluster("up", "--workers=2")
    run_ids = store_runs(old, suite_path)
    queries = [(query, run_id) for run_id in run_ids for query in (*QUERIES, "wait")]
    queries += [("diff", *run_ids[:2]), ("diff", *run_ids[1::-1]), ("list",)]
    answers = {query: old.read_answer(*query) for query in queries}
    # The first releases have no `diff`.
    answers = {query: answer for query, answer in answers.items() if answer != [USAGE_EXIT_CODE]}
    old.control_cluster("down")
    time.sleep(3)  # The server of a data directory exits.

    def compare_answers(stage: str) -> Iterator[str]:
        for query, expected in answers.items():
            answer = new.read_answer(*query)
            if remove_added_keys(answer, expected) != expected:
                for name, value in (("old", expected), ("new", answer)):
                    path = directory / f"{'-'.join(query)}.{name}.json"
                    path.write_text(json.dumps(value, indent=1))
                yield f"{' '.join(query)} differs {stage}; see {path}"

    new.control_cluster("up")
    yield from compare_answers("after the upgrade")
    del answers["list",]
    for run_id in run_ids:
        for command in (("resume",), ("replay", "--prefix=root", "--program=counter")):
            result = new.run_command(*command, run_id)
            if result.returncode != USAGE_EXIT_CODE or "heddle export" not in result.stderr:
                yield f"{command[0]} {run_id} exited with {result.returncode}: {result.stderr}"
        for options in (["--format=text"], ["--format=junit"], ["--format=html"], ["--timing"]):
            if (result := new.run_command("report", run_id, *options)).returncode != 0:
                yield f"report {run_id} {options[0]} failed: {result.stderr}"

    # New runs use the old ones as baselines, and share and then release their stored files.
    new.control_cluster("up", "--storage-groups=2")
    new_suite_path = write_release_suite(new.binary_directory, directory / "rebuilt")
    new_id = new.start_run("run", f"--baseline={run_ids[1]}", new_suite_path)
    old_bugs, new_bugs = (new.read_bug_statuses(run_id) for run_id in (run_ids[1], new_id))
    statuses = [new_bugs[key] for key in old_bugs.keys() & new_bugs.keys()]
    if set(statuses) != {"known"}:
        yield f"the bugs that both releases describe alike are {statuses}"
    new.run_command("delete", new_id).check_returncode()
    new.control_cluster("down")
    new.control_cluster("up")
    # Afterwards, each node has only what it has copied from its peers.
    for store_directory in sorted(directory.glob("nodes/storage-[012]/data")):
        new.control_cluster("down")
        shutil.rmtree(store_directory)
        new.control_cluster("up")
    yield from compare_answers("after a new run and new disks")
    yield from list_export_differences(old, new, run_ids[0], directory / "export")
    new.control_cluster("down")
    print(f"{old.target[0]}: compared {len(answers)} answers")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_build", type=Path)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    binary_directory, root = (
        arguments.release_build.resolve() / "bin",
        arguments.directory.resolve(),
    )
    suite_path = write_release_suite(binary_directory, root / "programs")
    difference_count = 0
    for option, path in (("--data-dir", "local/data"), ("--cluster", "cluster/nodes/cluster.toml")):
        directory = root / Path(path).parts[0]
        directory.mkdir()
        old, new = (
            Release(item, (option, root / path)) for item in (binary_directory, BINARY_DIRECTORY)
        )
        for text in list_differences(directory, suite_path, old, new):
            print(text)
            difference_count += 1
    return int(difference_count > 0)


if __name__ == "__main__":
    sys.exit(main())
