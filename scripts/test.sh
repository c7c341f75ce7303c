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
# On an overloaded machine, the worker that these scenarios cut off holds only short ranges, and so
# has nothing to spool. They run after the others.
scenario_test=tests/faults/test_scenarios.py::test_scenario_keeps_the_promises
serial_tests=("${scenario_test}[isolate_worker]" "${scenario_test}[cut_isolated_worker_power]")
/usr/bin/python3 -m pytest --quiet --numprocesses "$(nproc)" --durations 10 \
  "${serial_tests[@]/#/--deselect=}" "$@" || exit_code=1
wait $! || exit_code=1
if [[ $* != --quick ]]; then
  /usr/bin/python3 -m pytest --quiet --numprocesses 1 "${serial_tests[@]}" || exit_code=1
fi
exit "$exit_code"
