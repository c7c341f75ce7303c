#!/usr/bin/python3
"""Shows that the simulation detects each defect in tests/simulation/defects.toml.

It changes no source file and no build output. Build the target `simulate` first.
Arguments select defects by name.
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


def find_compile_command(source_path: Path) -> list[str]:
    """Returns the command for the file, or for the unity file that includes it, without input."""
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        path = Path(entry["file"])
        if path == source_path or ("Unity" in path.parts and str(source_path) in path.read_text()):
            return shlex.split(entry["command"])[:-1]
    raise LookupError(f"{source_path} is not part of the build")


def build_mutant(defect: dict[str, str], directory: Path) -> Path:
    source_path = SOURCE_DIRECTORY / defect["file"]
    before, after = source_path.read_text().split(defect["original"])
    mutant_path = directory / "mutant.cpp"
    mutant_path.write_text(before + defect["mutated"] + after)

    run_compiler([*find_compile_command(source_path), str(mutant_path)], directory / "mutant.o")

    commands = subprocess.check_output(["ninja", "-t", "commands", "simulate"], cwd=BUILD_DIRECTORY)
    linker, *arguments = shlex.split(commands.decode().splitlines()[-1].split("&&")[1])
    arguments.append("-Wl,--allow-multiple-definition")  # The first definition is the mutant's.
    run_compiler([linker, str(directory / "mutant.o"), *arguments], directory / "simulate")
    return directory / "simulate"


def check_defect(name: str, defect: dict[str, str]) -> bool:
    """Returns whether some seed violates the promise that the defect is expected to break."""
    with tempfile.TemporaryDirectory() as directory:
        simulator = build_mutant(defect, Path(directory))
        for seed in map(str, range(1, LAST_SEED + 1)):
            output = subprocess.run(
                [simulator, seed, seed],
                env=os.environ | {"TMPDIR": directory},
                stdout=subprocess.PIPE,
                text=True,
            ).stdout
            if f"violation of {defect['promise']}:" in output:
                print(f"{name}: detected by {output}", end="")
                return True
    print(f"{name}: NOT DETECTED")
    return False


def main() -> int:
    defects = tomllib.loads((SOURCE_DIRECTORY / "tests/simulation/defects.toml").read_text())
    defects = {name: defects[name] for name in sys.argv[1:] or defects}
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        detections = list(executor.map(check_defect, defects.keys(), defects.values()))
    return 0 if all(detections) else 1


if __name__ == "__main__":
    sys.exit(main())
