"""Locations of the sources and the build. HEDDLE_BUILD_DIRECTORY selects another build."""

import os
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAMS_DIRECTORY = SOURCE_DIRECTORY / "tests" / "programs"
BUILD_DIRECTORY = Path(os.environ.get("HEDDLE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build"))
BINARY_DIRECTORY = BUILD_DIRECTORY / "bin"
EXAMPLES_DIRECTORY = BUILD_DIRECTORY / "examples"
