"""Checks that each directory of src/ includes headers only from the layers below its own."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Lowest first. The directories of one layer do not include each other. A directory that is not
# listed belongs to its nearest listed parent.
SERVICE_LAYERS = [
    ["base", "proto"],
    ["base/http", "base/toml", "compiler/wrapper", "rpc", "execution/sandbox", "search/schedule"],
    ["runtime_api", "search/chunk", "search/explorer", "storage/metadata"],
    ["execution/program", "storage/ledger"],
    ["execution/commands"],
    ["execution/executor", "storage/verifier"],
    ["execution/replay", "cluster/run"],
    ["cluster/client", "cluster/coordinator", "cluster/worker"],
    ["cluster/node", "frontend/report", "frontend/suite"],
    ["frontend/web"],
    ["frontend/cli"],
]
# The compiler plugins and the runtime run inside users' processes, and link no service library.
COMPILER_LAYERS = [["runtime_api"], ["compiler"]]
RUNTIME_LAYERS = [
    ["search/schedule"],
    ["runtime_api"],
    ["runtime/abi"],
    ["runtime/host/support"],
    ["runtime/guest"],
    ["runtime/host/shadow"],
    ["runtime/host/detect"],
    ["runtime/host/model"],
    ["runtime/host/scheduler"],
    ["runtime/host/machine/native"],
    ["runtime/host/x86"],
    ["runtime/host/machine"],
    ["runtime/host/server"],
]
INCLUDE_PATTERN = re.compile(r'#include "([^"]+/[^"]+)"')


def build_permitted_directories() -> dict[str, set[str]]:
    permitted: dict[str, set[str]] = {}
    for layers in (SERVICE_LAYERS, COMPILER_LAYERS, RUNTIME_LAYERS):
        for index, layer in enumerate(layers):
            for directory in layer:
                permitted.setdefault(directory, {directory}).update(*layers[:index])
    return permitted


PERMITTED_DIRECTORIES = build_permitted_directories()


def find_layer_directory(path: Path) -> str:
    listed = (str(parent) for parent in path.parents if str(parent) in PERMITTED_DIRECTORIES)
    return next(listed, str(path.parent))


def list_violations(source_directory: Path) -> Iterator[str]:
    for path in sorted(source_directory.glob("*/**/*")):
        if path.suffix not in (".h", ".cpp", ".S"):
            continue
        directory = find_layer_directory(path.relative_to(source_directory))
        permitted = PERMITTED_DIRECTORIES.get(directory, set())
        for line_number, line in enumerate(path.read_text().splitlines(), start=1):
            match = INCLUDE_PATTERN.match(line)
            if match and find_layer_directory(Path(match[1])) not in permitted:
                yield (
                    f"{path}:{line_number}: {directory} must not include {match[1]}; "
                    "move the code, or change the layers in scripts/check_layers.py"
                )


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(Path(sys.argv[1]))) or None)
