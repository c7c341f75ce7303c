#!/bin/bash
# Records and checks the commands of several teams under random faults; --help lists the options.
# Like run_faults.sh, it needs root, and contains everything in private namespaces.
set -euo pipefail
PYTHONPATH="$(realpath "$(dirname "$0")/../tests")" exec \
  unshare --net --mount --pid --mount-proc --kill-child /usr/bin/python3 -u -m independent "$@"
