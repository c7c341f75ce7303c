#!/bin/bash
# Installs compilers and libraries for tests/support/toolchains.py into build/toolchains.
# Usage: scripts/install_toolchains.sh {gcc-VERSION|debian-13}...
set -euo pipefail
cd "$(dirname "$0")/.."

for name in "$@"; do
  directory=$PWD/build/toolchains/$name
  [[ ! -e $directory/installed ]] || continue
  rm -rf "$directory"
  mkdir -p build/toolchains
  if [[ $name == debian-13 ]]; then
    mmdebstrap --quiet --mode=chrootless --variant=extract \
      --include=libc6-dev,libstdc++6,libatomic1 trixie "$directory"
    ln --symbolic --force --no-dereference usr/lib "$directory/lib"
    ln --symbolic --force --no-dereference usr/lib64 "$directory/lib64"
  elif command -v micromamba >/dev/null || [[ -v CI ]]; then
    micromamba create --yes --quiet --prefix "$directory" --channel conda-forge \
      "gxx_impl_linux-64=${name#gcc-}" sysroot_linux-64=2.34 gmp
  else
    echo "install_toolchains.sh: skipping $name; install micromamba to test it" >&2
    continue
  fi
  touch "$directory/installed"
done
