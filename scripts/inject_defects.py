#!/usr/bin/python3
"""Shows that the simulation detects each defect in tests/simulation/defects.toml.

It changes no source file and no build output. Build the target `simulate` first.
"""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
LAST_SEED = 200  # The seeds that CI runs must suffice.


def run_compiler(command: list[str], output_path: Path) -> None:
    command[command.index("-o") + 1] = str(output_path)
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)


def build_mutant(defect: dict[str, str], directory: Path) -> Path:
    source_path = SOURCE_DIRECTORY / defect["file"]
    before, after = source_path.read_text().split(defect["original"])
    mutant_path = directory / "mutant.cpp"
    mutant_path.write_text(before + defect["mutated"] + after)

    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    (command,) = (entry["command"] for entry in entries if entry["file"] == str(source_path))
    run_compiler([*shlex.split(command)[:-1], str(mutant_path)], directory / "mutant.o")

    commands = subprocess.check_output(["ninja", "-t", "commands", "simulate"], cwd=BUILD_DIRECTORY)
    linker, *arguments = shlex.split(commands.decode().splitlines()[-1].split("&&")[1])
    # The mutant defines its symbols first, so the linker omits the original archive member.
    run_compiler([linker, str(directory / "mutant.o"), *arguments], directory / "simulate")
    return directory / "simulate"


def check_defect(name: str, defect: dict[str, str]) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run(
            [build_mutant(defect, Path(directory)), "1", str(LAST_SEED)],
            env=os.environ | {"TMPDIR": directory},
            stdout=subprocess.PIPE,
            text=True,
        )
    last_line = result.stdout.splitlines()[-1]
    is_detected = "violation of" in last_line
    print(f"{name}: {'detected' if is_detected else 'NOT DETECTED'}: {last_line}")
    return is_detected


def main() -> int:
    defects = tomllib.loads((SOURCE_DIRECTORY / "tests/simulation/defects.toml").read_text())
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        detections = list(executor.map(check_defect, defects.keys(), defects.values()))
    return 0 if all(detections) else 1


if __name__ == "__main__":
    sys.exit(main())
