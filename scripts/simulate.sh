#!/bin/bash
# Usage: simulate.sh [FIRST_SEED LAST_SEED]
# Runs simulation seeds on all cores, 1 to 10000 by default, and prints those that fail.
# The seeds from 1000000 on have runs of many small programs.
# Those from 10000000 on add and drain storage groups.
set -euo pipefail
cd "$(dirname "$0")/.."

cmake --build build --target simulate
seq "${1:-1}" "${2:-10000}" | sed p | xargs --max-procs "$(nproc)" --max-args 2 build/tests/simulate |
  awk '/passed/ { seeds++; faults += $5; chunks += $7; answers += $9; next }
       { print; fflush() }
       END { printf "%d seeds passed: %d faults, %d chunks, %d answers\n", seeds, faults, chunks, answers }'
