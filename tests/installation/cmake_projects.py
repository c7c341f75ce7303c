"""Configures CMake projects, with the build directory as Heddle's installation."""

import os
import subprocess

from support.paths import BUILD_DIRECTORY


def configure_project(directory, files, compiler="gcc", generator="Ninja"):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    command = ["cmake", "-G", generator, "-Bbuild", f"-DCMAKE_PREFIX_PATH={BUILD_DIRECTORY}"]
    environment = os.environ | {"CC": compiler}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
