"""Runs clang-tidy on one unity file per CMake target, so that shared headers are parsed once.

A unit that has passed is not checked again until a file that it includes changes.

Usage: run_clang_tidy.py BUILD_DIRECTORY [TARGET...]
"""

import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
CONFIGURATION_PATH = SOURCE_DIRECTORY / ".clang-tidy"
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


class Job(NamedTuple):
    command: list[str]
    source_size: int
    digest: str
    passed_digest_path: Path


def prepare_job(unity_path: Path, unit: Unit, sources: list[Path]) -> Job:
    unity_path.write_text("".join(f'#include "{source}"\n' for source in sources))
    configuration = f"--config-file={CONFIGURATION_PATH}"
    command = ["clang-tidy", "--quiet", configuration, str(unity_path), "--", *unit.options]
    # Unlike plain preprocessing, this keeps the macros, comments and indentation that checks read.
    expand_includes = ["clang++", "-E", "-frewrite-includes", str(unity_path), *unit.options]
    text = subprocess.run(expand_includes, capture_output=True).stdout
    settings = repr((command, CONFIGURATION_PATH.read_text(), get_tool_version())).encode()
    digest = hashlib.sha256(settings + text).hexdigest()
    return Job(command, len(text), digest, unity_path.with_suffix(".passed"))


@functools.cache
def get_tool_version() -> str:
    return subprocess.check_output(["clang-tidy", "--version"], text=True)


def run_job(job: Job) -> bool:
    if job.passed_digest_path.exists() and job.passed_digest_path.read_text() == job.digest:
        return True
    result = subprocess.run(job.command, capture_output=True, text=True)
    if result.returncode == 0:
        job.passed_digest_path.write_text(job.digest)
    else:
        print(result.stdout + result.stderr, flush=True)
    return result.returncode == 0


def main() -> int:
    build_directory = Path(sys.argv[1]).resolve()
    targets = sys.argv[2:]
    unity_directory = build_directory / "unity"
    unity_directory.mkdir(exist_ok=True)
    unit_counts: Counter[str] = Counter()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        futures = []
        for unit, sources in group_sources(build_directory).items():
            if not targets or unit.target in targets:
                unity_path = unity_directory / f"{unit.target}_{unit_counts[unit.target]}.cpp"
                unit_counts[unit.target] += 1
                futures.append(pool.submit(prepare_job, unity_path, unit, sources))
        jobs = sorted((future.result() for future in futures), key=lambda job: -job.source_size)
        failure_count = sum(not has_passed for has_passed in pool.map(run_job, jobs))
    print(f"clang-tidy: findings in {failure_count} of {len(jobs)} units")
    return 1 if failure_count or not jobs else 0


if __name__ == "__main__":
    sys.exit(main())
