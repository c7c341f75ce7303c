#!/usr/bin/env python3
"""Measures what a large input file that no test reads adds to a suite on a local cluster.

Exits with code 1 if it adds 10 s or more once the workers have it.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
MAX_ADDED_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=SOURCE_DIRECTORY / "build/bin")
    parser.add_argument("--file-mib", type=int, default=500)
    parser.add_argument("--programs", type=int, default=20)
    return parser.parse_args()


def read_peak_memory_mib(node_directory: Path) -> int:
    process_id = int((node_directory / "pid").read_text())
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


def time_suite(heddle: Path, directory: Path, program_count: int, files: list[str]) -> float:
    programs = (
        f'[[program]]\nname = "{index}"\ncommand = ["counter", "2", "4"]\nenv.INDEX = "{index}"\n'
        for index in range(program_count)
    )
    suite_path = directory / "suite.toml"
    suite_path.write_text(f"files = {files}\n{''.join(programs)}")
    start_time = time.monotonic()
    cluster_option = f"--cluster={directory}/cluster/cluster.toml"
    command = [str(heddle), "run", "--quiet", cluster_option, str(suite_path)]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    seconds = time.monotonic() - start_time
    memory_mib = read_peak_memory_mib(directory / "cluster/worker-0")
    print(f"files = {files}: {seconds:.1f} s; a worker's peak memory is {memory_mib} MiB")
    return seconds


def main() -> int:
    arguments = parse_arguments()
    heddle = arguments.binary_directory / "heddle"
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        programs = SOURCE_DIRECTORY / "tests/programs"
        compiler = [arguments.binary_directory / "heddle-cc", "-O1", f"-I{programs}/include"]
        source = programs / "fixtures/counter.c"
        subprocess.run([*compiler, "-pthread", source, "-o", directory / "counter"], check=True)
        with open(directory / "input", "wb") as input_file:
            for _ in range(arguments.file_mib):
                input_file.write(os.urandom(1 << 20))
        try:
            subprocess.run(
                [heddle, "cluster", "up", directory / "cluster", "--workers=3"], check=True
            )
            plain_seconds = time_suite(heddle, directory, arguments.programs, [])
            for _ in range(2):
                cached_seconds = time_suite(heddle, directory, arguments.programs, ["input"])
        finally:
            subprocess.run([heddle, "cluster", "down", directory / "cluster"], check=False)
    return 0 if cached_seconds < plain_seconds + MAX_ADDED_SECONDS else 1


if __name__ == "__main__":
    sys.exit(main())
