#!/bin/bash
# Builds, lints and runs all tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh all unit_tests
scripts/install_toolchains.sh gcc-16 debian-13
scripts/lint.sh
ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error
/usr/bin/python3 -m pytest --quiet --numprocesses "$(nproc)" --dist loadfile --durations 10
