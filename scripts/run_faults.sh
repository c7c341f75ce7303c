#!/bin/bash
# Runs a fault scenario on real processes; --help lists them. It needs root for loop devices.
# Private namespaces contain all its processes, links and mounts, and remove them when it ends.
set -euo pipefail
PYTHONPATH="$(realpath "$(dirname "$0")/../tests")" exec \
  unshare --net --mount --pid --mount-proc --kill-child /usr/bin/python3 -u -m faults "$@"
