#!/bin/bash
# Runs tests/programs and rewrites tests/programs/schedule_counts.txt from those runs.
# Usage: scripts/pin_schedule_counts.sh [PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

HEDDLE_PIN_SCHEDULE_COUNTS=1 /usr/bin/python3 -m pytest --quiet tests/semantics/test_programs.py "$@"
