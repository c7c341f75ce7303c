#!/bin/bash
# Builds, lints and runs all tests.
# Usage: scripts/test.sh [--quick | --record-durations]
#   --quick              omits clang-tidy and the long tests of tests/durations.txt
#   --record-durations   rewrites that file, which also makes the longest tests start first
set -euo pipefail
cd "$(dirname "$0")/.."

case $* in
  '' | --quick | --record-durations) ;;
  *)
    echo "test.sh: unknown arguments \"$*\"; use --quick, --record-durations or none" >&2
    exit 2
    ;;
esac

scripts/build.sh all unit_tests
exit_code=0

# At idle priority, the linters use only the CPU time that waiting tests leave.
chrt --idle 0 scripts/lint.sh "$@" &
scripts/install_toolchains.sh gcc-16 debian-13 || exit_code=1
/usr/bin/python3 -m pytest --quiet --numprocesses "$(nproc)" --durations 10 "$@" || exit_code=1
wait $! || exit_code=1
exit "$exit_code"
