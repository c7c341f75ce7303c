"""Compiles test programs with heddle-cc and heddle-c++, and caches them in the build directory."""

import fcntl
import hashlib
import os
import re
import subprocess

from support.paths import BINARY_DIRECTORY, BUILD_DIRECTORY, PROGRAMS_DIRECTORY
from support.toolchains import SELECTED_TOOLCHAINS, get_compiler_variables, list_library_flags

COMPILERS = SELECTED_TOOLCHAINS or ("gcc", "clang")
CACHE_DIRECTORY = BUILD_DIRECTORY / "test-programs"
INCLUDE_DIRECTORY = PROGRAMS_DIRECTORY / "include"


def list_included_sources(paths):
    """Returns the sources that the sources among `paths` include."""
    return [
        path.parent / name
        for path in paths
        if path.suffix in (".c", ".cpp")
        for name in re.findall(r'^#include "(.*\.c(?:pp)?)"', path.read_text(), re.MULTILINE)
    ]


def compile_program(*inputs, compiler="gcc", flags=("-O1",), output_name=None, instrument=True):
    """Compiles and links `inputs` and returns the path of the output, which callers must not edit.

    `inputs` are sources, objects or libraries; a relative path starts at tests/programs. `flags`
    follow them on the command line, so they may hold -c, -shared or -l options. With
    `instrument=False`, the compiler runs without Heddle's wrapper.
    """
    paths = [PROGRAMS_DIRECTORY / path for path in inputs]
    is_cpp = any(path.suffix == ".cpp" for path in paths)
    variables = get_compiler_variables(compiler)
    wrapper = BINARY_DIRECTORY / ("heddle-c++" if is_cpp else "heddle-cc")
    driver = wrapper if instrument else variables["HEDDLE_CXX" if is_cpp else "HEDDLE_CC"]
    language_flags = ["-std=c++20"] if is_cpp else ["-std=gnu11", "-D_GNU_SOURCE"]
    language_flags += list_library_flags(compiler, is_cpp)
    command = [driver, *language_flags, "-g", "-pthread", f"-I{INCLUDE_DIRECTORY}", *paths, *flags]

    digest = hashlib.sha256(repr((command, compiler)).encode())
    header_directories = {INCLUDE_DIRECTORY, *(path.parent for path in paths)}
    headers = sorted(header for directory in header_directories for header in directory.glob("*.h"))
    plugins = sorted((BUILD_DIRECTORY / "lib/heddle").glob("*/*_plugin.so"))
    for path in [wrapper, *plugins, *paths, *headers, *list_included_sources(paths)]:
        digest.update(path.read_bytes())
    output = CACHE_DIRECTORY / digest.hexdigest()[:16] / (output_name or paths[0].stem)

    output.parent.mkdir(parents=True, exist_ok=True)
    with open(output.parent / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not output.exists():
            partial_output = output.parent / "partial"
            result = subprocess.run(
                [*command, "-o", partial_output],
                env=os.environ | variables,
                capture_output=True,
                text=True,
            )
            assert result.returncode == 0, f"{command} failed:\n{result.stderr}"
            partial_output.rename(output)
    return output


def write_source(text, file_name):
    """Returns the path of a file with `text`, which depends only on the arguments."""
    digest = hashlib.sha256(text.encode()).hexdigest()[:16]
    source = CACHE_DIRECTORY / f"source-{digest}" / file_name
    source.parent.mkdir(parents=True, exist_ok=True)
    partial_source = source.with_suffix(f".{os.getpid()}")
    partial_source.write_text(text)
    partial_source.rename(source)
    return source


def compile_text(text, file_name="program.c", **options):
    """Compiles the source `text` as `file_name`. `options` are those of compile_program."""
    return compile_program(write_source(text, file_name), **options)
