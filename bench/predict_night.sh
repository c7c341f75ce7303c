#!/bin/bash
# Predicts the core-hours of examples/nightly.toml. Needs: scripts/build.sh predict_suite examples.
# Usage: bench/predict_night.sh [PREDICT_SUITE_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."

# The schedules of the other programs are so cheap that only longer windows reach a warm cache.
costly_programs='@(log_append|lease_table)_*'
{
  build/bin/predict_suite examples/nightly.toml --program "$costly_programs" "$@"
  build/bin/predict_suite examples/nightly.toml --program "!($costly_programs)" \
    --samples 12 --windows 8 --window-size 24 "$@"
} | awk '{ print } $1 == "total:" { hours += $2 } END { print "night: " hours " core-hours" }'
