"""The compilers and libraries with which tests build programs.

A toolchain's name is a compiler with optional libraries, such as `gcc`, `clang-19+libc++` or
`gcc-16+glibc-2.34`. scripts/install_toolchains.sh installs the parts.
"""

import os
import shutil

from support.paths import SOURCE_DIRECTORY

TOOLCHAIN_DIRECTORY = SOURCE_DIRECTORY / "build/toolchains"
SELECTED_TOOLCHAINS = tuple(os.environ.get("HEDDLE_TEST_TOOLCHAINS", "").split())
# The root of each system, and the directory of its libraries.
SYSTEM_ROOTS = {
    "debian-13": ("debian-13", "usr/lib/x86_64-linux-gnu"),
    "glibc-2.34": ("gcc-16/x86_64-conda-linux-gnu/sysroot", "lib64"),
}


def get_compiler_variables(toolchain):
    """Returns the environment variables that select the toolchain's compiler."""
    name = toolchain.split("+")[0]
    commands = name, name.replace("gcc", "g++").replace("clang", "clang++")
    if (TOOLCHAIN_DIRECTORY / name).exists():
        prefix = f"{TOOLCHAIN_DIRECTORY}/{name}/bin/x86_64-conda-linux-gnu-"
        commands = prefix + "gcc", prefix + "g++"
    return {
        "HEDDLE_CC": commands[0],
        "HEDDLE_CXX": commands[1],
        "HEDDLE_PLUGIN_CACHE": str(TOOLCHAIN_DIRECTORY / "plugins"),
    }


def list_library_flags(toolchain, is_cpp):
    flags = ["-stdlib=libc++"] if is_cpp and "+libc++" in toolchain else []
    for name in SYSTEM_ROOTS.keys() & toolchain.split("+"):
        root = TOOLCHAIN_DIRECTORY / SYSTEM_ROOTS[name][0]
        libraries = root / SYSTEM_ROOTS[name][1]
        flags += [f"--sysroot={root}", f"-B{libraries}", f"-L{libraries}"]
        flags += [f"-Wl,--dynamic-linker={libraries}/ld-linux-x86-64.so.2"]
        flags += [f"-Wl,--disable-new-dtags,-rpath={libraries}"]
    return flags


def has_system_headers(toolchain):
    """Returns whether the toolchain finds this machine's development packages."""
    return not any((TOOLCHAIN_DIRECTORY / part).exists() for part in toolchain.split("+") if part)


def is_installed(toolchain):
    roots = [SYSTEM_ROOTS[name][0] for name in SYSTEM_ROOTS.keys() & toolchain.split("+")]
    has_compiler = shutil.which(get_compiler_variables(toolchain)["HEDDLE_CC"]) is not None
    return has_compiler and all((TOOLCHAIN_DIRECTORY / root).exists() for root in roots)
