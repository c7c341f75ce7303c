#!/usr/bin/python3
"""Shows that the tests detect each defect in tests/*/defects.toml.

It changes no source file and no build output. Build the targets `all` and `unit_tests` first.
Arguments select defects by name.
"""

import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
# The seeds that CI runs must suffice.
SEED_COUNTS_BY_FIRST_SEED = {1: 200, 100_001: 25, 200_001: 25, 10_000_001: 75}


def run_compiler(command: list[str], output_path: Path) -> None:
    command[command.index("-o") + 1] = str(output_path)
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)


def find_compile_command(source_path: Path, target: str) -> list[str]:
    """Returns the command for the file, or for the unity file that includes it."""
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    # A unit test may compile its own copy of the file.
    for entry in sorted(entries, key=lambda entry: f"/{target}.dir/" not in entry["command"]):
        path = Path(entry["file"])
        if path == source_path or ("Unity" in path.parts and str(source_path) in path.read_text()):
            return shlex.split(entry["command"])
    raise LookupError(f"{source_path} is not part of the build")


def build_mutant(defect: dict[str, str], target: str, output_path: Path) -> None:
    before, after = (SOURCE_DIRECTORY / defect["file"]).read_text().split(defect["original"])
    # The include path finds a header's copy first, and the unity file names that of a source file.
    overlay_directory = output_path.with_name("overlay")
    mutant_path = overlay_directory / defect["file"]
    mutant_path.parent.mkdir(parents=True)
    mutant_path.write_text(before + defect["mutated"] + after)
    object_path = overlay_directory / "mutant.o"

    source_path = SOURCE_DIRECTORY / defect.get("includer", defect["file"])
    *command, input_path = find_compile_command(source_path, target)
    if "includer" in defect:
        command.append(f"-iquote{overlay_directory}/src")
        mutant_path = Path(input_path)
    elif Path(input_path) != source_path:
        # The other files of a unity build may have inlined the original code.
        unity_text = Path(input_path).read_text().replace(str(source_path), str(mutant_path))
        mutant_path = mutant_path.with_stem("unity")
        mutant_path.write_text(unity_text)
    run_compiler([*command, str(mutant_path)], object_path)

    commands = subprocess.check_output(["ninja", "-t", "commands", target], cwd=BUILD_DIRECTORY)
    linker, *arguments = shlex.split(commands.decode().splitlines()[-1].split("&&")[1])
    # The unity file of a unit test also has the tests, which must not be registered twice.
    original_object = command[command.index("-o") + 1]
    arguments = [argument for argument in arguments if argument != original_object]
    arguments.append("-Wl,--allow-multiple-definition")  # The first definition is the mutant's.
    run_compiler([linker, str(object_path), *arguments], output_path)


def find_violation(defect: dict[str, str], directory: Path) -> str | None:
    """Returns the output for a seed that violates the promise that `defect` should break."""
    build_mutant(defect, "simulate", directory / "simulate")
    first_seed = int(defect.get("first_seed", 1))
    for seed in map(str, range(first_seed, first_seed + SEED_COUNTS_BY_FIRST_SEED[first_seed])):
        output = subprocess.run(
            [directory / "simulate", seed, seed],
            env=os.environ | {"TMPDIR": str(directory)},
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
        if f"violation of {defect['promise']}:" in output:
            return output.rstrip()
    return None


def find_failing_test(defect: dict[str, str], directory: Path) -> str | None:
    """Returns the summary of a test that fails with `defect` in the runtime library."""
    for name in ("bin", "lib"):
        shutil.copytree(BUILD_DIRECTORY / name, directory / name, symlinks=True)
    build_mutant(defect, "heddle_runtime", directory / "lib/libheddle_runtime.so")
    options = ["--exitfirst", "-k", defect["tests"], f"--basetemp={directory}/tests"]
    module = defect.get("module", "test_equivalent_schedules.py")
    output = subprocess.run(
        [sys.executable, "-m", "pytest", *options, f"tests/semantics/{module}"],
        cwd=SOURCE_DIRECTORY,
        env=os.environ | {"HEDDLE_BUILD_DIRECTORY": str(directory), "COLUMNS": "200"},
        stdout=subprocess.PIPE,
        text=True,
    ).stdout
    return next((line for line in output.splitlines() if line.startswith("FAILED")), None)


def find_failing_unit_test(defect: dict[str, str], directory: Path) -> str | None:
    build_mutant(defect, defect["unit_test"], directory / "test")
    output = subprocess.run([directory / "test"], capture_output=True, text=True).stdout
    return next((line for line in output.splitlines() if "FAILED" in line), None)


def check_defect(name: str, defect: dict[str, str]) -> bool:
    find_failure = find_violation if "promise" in defect else find_failing_test
    if "unit_test" in defect:
        find_failure = find_failing_unit_test
    with tempfile.TemporaryDirectory() as directory:
        failure = find_failure(defect, Path(directory))
    print(f"{name}: detected by {failure}" if failure else f"{name}: NOT DETECTED", flush=True)
    return failure is not None


def main() -> int:
    paths = sorted(SOURCE_DIRECTORY.glob("tests/*/defects.toml"))
    defects = tomllib.loads("".join(path.read_text() for path in paths))
    defects = {name: defects[name] for name in sys.argv[1:] or defects}
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        detections = list(executor.map(check_defect, defects.keys(), defects.values()))
    return 0 if all(detections) else 1


if __name__ == "__main__":
    sys.exit(main())
