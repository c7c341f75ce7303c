#!/bin/bash
# Builds, lints and runs all tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh all unit_tests
exit_code=0

scripts/install_toolchains.sh gcc-16 debian-13 &
ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error || exit_code=1
wait $!

# At idle priority, the linters use only the CPU time that waiting tests leave.
chrt --idle 0 scripts/lint.sh &
/usr/bin/python3 -m pytest --quiet --numprocesses "$(nproc)" --dist loadfile --durations 10 ||
  exit_code=1
wait $!
exit "$exit_code"
