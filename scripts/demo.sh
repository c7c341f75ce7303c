#!/bin/bash
# Builds Heddle, explores a small suite with one seeded bug, and replays that bug.
set -euo pipefail
cd "$(dirname "$0")/.."

# Prints and runs a command of heddle, which must find a bug and so exit with code 1.
expect_bug() {
  local exit_code=0
  printf '\n$ %s\n' "$*"
  "$@" || exit_code=$?
  if ((exit_code != 1)); then
    echo "demo.sh: expected exit code 1, but got $exit_code" >&2
    return 1
  fi
}

scripts/build.sh heddle demo_examples
expect_bug build/bin/heddle run examples/demo.toml | tee build/demo_report.txt
read -ra replay_command < <(sed -n 's/^ *replay: //p' build/demo_report.txt)
expect_bug "${replay_command[@]}"
