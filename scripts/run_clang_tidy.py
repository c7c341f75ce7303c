"""Runs clang-tidy on one unity file per CMake target, so that shared headers are parsed once.

Usage: run_clang_tidy.py BUILD_DIRECTORY [TARGET...]
"""

import json
import os
import re
import shlex
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
# The options that affect parsing. Code generation options may be specific to GCC.
PARSER_OPTION = re.compile(
    r"-[DIU]|-std=|-isystem|-fno-builtin|-m(avx|sse|bmi|cx16|fsgsbase|xsave|pclmul|aes)"
)


class Unit(NamedTuple):
    target: str
    options: tuple[str, ...]


def group_sources(build_directory: Path) -> dict[Unit, list[Path]]:
    """Returns the handwritten C++ sources, grouped by target and compiler options."""
    sources = defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        # For a UNITY_BUILD target, CMake lists only a .cxx file that includes the sources.
        if source.suffix != (".cxx" if source.is_relative_to(build_directory) else ".cpp"):
            continue
        target = re.findall(r"CMakeFiles/([^/]+)\.dir", entry["command"])[0]
        words = shlex.split(entry["command"].replace("-isystem ", "-isystem"))
        sources[Unit(target, tuple(filter(PARSER_OPTION.match, words)))].append(source)
    return sources


def check_unit(unity_path: Path, unit: Unit, sources: list[Path]) -> bool:
    unity_path.write_text("".join(f'#include "{source}"\n' for source in sources))
    configuration = f"--config-file={SOURCE_DIRECTORY / '.clang-tidy'}"
    command = ["clang-tidy", "--quiet", configuration, str(unity_path), "--", *unit.options]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, flush=True)
    return result.returncode == 0


def main() -> int:
    build_directory = Path(sys.argv[1]).resolve()
    targets = sys.argv[2:]
    unity_directory = build_directory / "unity"
    unity_directory.mkdir(exist_ok=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        checks = [
            pool.submit(check_unit, unity_directory / f"{unit.target}_{index}.cpp", unit, sources)
            for index, (unit, sources) in enumerate(group_sources(build_directory).items())
            if not targets or unit.target in targets
        ]
    failure_count = sum(not check.result() for check in checks)
    print(f"clang-tidy: findings in {failure_count} of {len(checks)} units")
    return 1 if failure_count or not checks else 0


if __name__ == "__main__":
    sys.exit(main())
