#!/bin/bash
# Builds the committed sources in a new Debian 13 system in DIRECTORY, and runs a script there. A
# program from this machine's build then runs on that system's worker. Needs root and debootstrap.
# Usage: scripts/test_debian_13.sh DIRECTORY [scripts/demo.sh|scripts/test.sh]
set -euo pipefail
root=$(realpath "$1")
cd "$(dirname "$0")/.."

# The mounts exist only in the command's own namespace.
run_in_system() {
  # shellcheck disable=SC2016
  unshare --mount sh -c 'mount --rbind /dev "$0/dev" && mount --rbind /proc "$0/proc" &&
    exec chroot "$0" env --chdir=/heddle PATH=/usr/sbin:/usr/bin "$@"' "$root" "$@"
}

[[ -e $root/etc/debian_version ]] || debootstrap --variant=minbase trixie "$root"
git archive --prefix=heddle/ HEAD | tar --extract --directory "$root"
run_in_system "${2:-scripts/demo.sh}"

scripts/build.sh heddle-cc
install -D -t "$root/heddle/guest" build/lib/libheddle_runtime.so
ldd build/lib/libheddle_runtime.so | awk '/libZy/ { print $3 }' | xargs install -t "$root/heddle/guest"
build/bin/heddle-cc -O1 -Itests/programs/include tests/programs/fixtures/counter.c \
  -o "$root/heddle/guest/counter"
run_in_system LD_LIBRARY_PATH=/heddle/guest build/bin/heddle run -- guest/counter 3 4
