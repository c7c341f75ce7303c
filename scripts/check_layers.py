"""Checks that each directory of src/ includes headers only from the layers below its own."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Lowest first. The directories of one layer do not include each other.
LAYERS = [
    ["base", "proto"],
    ["http", "rpc", "sandbox", "schedule", "toml"],
    ["chunk", "control", "explorer", "metadata"],
    ["instrumentation"],
    ["ledger", "program"],
    ["executor", "verifier"],
    ["debug", "run"],
    ["client", "coordinator", "report", "suite", "worker"],
    ["cluster", "web"],
    ["cli"],
]
# These run inside users' programs and compilers, and link no library above but instrumentation.
STANDALONE_DEPENDENCIES = {
    "compiler": ["instrumentation"],
    "runtime": ["control", "instrumentation", "schedule"],
}
# The subdirectories of runtime, lowest first.
RUNTIME_LAYERS = [
    *("abi", "support", "guest", "access", "detect", "primitives"),
    *("scheduler", "native", "translate", "memo", "merge", "server"),
]
INCLUDE_PATTERN = re.compile(r'#include "((?:runtime/)?[^/"]+)/')


def get_permitted_directories(directory: str) -> set[str]:
    """Returns an empty set for a directory that has no layer."""
    if directory in (runtime_directories := [f"runtime/{name}" for name in RUNTIME_LAYERS]):
        lower_directories = runtime_directories[: runtime_directories.index(directory)]
        return {directory, *lower_directories, *STANDALONE_DEPENDENCIES["runtime"]}
    if directory in STANDALONE_DEPENDENCIES:
        return {directory, *STANDALONE_DEPENDENCIES[directory]}
    permitted = {directory}
    for layer in LAYERS:
        if directory in layer:
            return permitted
        permitted.update(layer)
    return set()


def list_violations(source_directory: Path) -> Iterator[str]:
    for path in sorted(source_directory.glob("*/**/*")):
        if path.suffix not in (".h", ".cpp", ".S"):
            continue
        directory = path.relative_to(source_directory).parts[0]
        if directory == "runtime":
            directory += f"/{path.parent.name}"
        permitted = get_permitted_directories(directory)
        for line_number, line in enumerate(path.read_text().splitlines(), start=1):
            match = INCLUDE_PATTERN.match(line)
            if match and match[1] not in permitted:
                yield (
                    f"{path}:{line_number}: {directory} must not include {match[1]}; "
                    "move the code, or change LAYERS in scripts/check_layers.py"
                )


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(Path(sys.argv[1]))) or None)
